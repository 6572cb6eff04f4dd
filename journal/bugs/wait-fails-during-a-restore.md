# `wait` failed during a restore

**Harm:** a client gives up on a job that goes on. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A restore took over 3 s, and a running `wait` exited with 1 and advised a new store.

**Cause.** A client that gets no answer checks the log, and one finding was final. A restore writes the first entry last.

**Fix.** A store with neither an identity nor a first entry is not checked, and a fault counts only when two checks in a row find it.

**Test.** `test_a_client_waits_through_a_restore`.

**Cost.** A client tells of a damaged log 3 s later.
