# One `scancel` deleted histories before their time

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** With `--retention 365d` in `LOCKSTEP_COORDINATOR_OPTIONS`, cancelling a batch job deleted every history older than 30 days.

**Cause.** The coordinator that the script starts in order to cancel the job did not get those options, and a new leader sweeps at once.

**Fix.** It gets them.

**Test.** `test_every_coordinator_of_the_script_gets_the_users_options`.

**Cost.** None.
