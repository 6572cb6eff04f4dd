# A coordinator stood still while nobody read its standard error

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** With a full pipe as its standard error, a leader ran no job until a standby took over.

**Cause.** Each line was written by the thread that logged it, which may be the one that makes all decisions.

**Fix.** A thread of its own writes the lines. The caller waits for a line for at most a second, and then not at all until that thread has caught up.

**Test.** `test_a_leader_whose_log_nobody_reads_runs_its_jobs`.

**Cost.** Beyond 4,096 waiting lines, further ones are dropped, and the log later says how many.
