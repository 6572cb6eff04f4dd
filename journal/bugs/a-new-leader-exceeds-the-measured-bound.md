# A new leader exceeded the measured bound on transfers

**Harm:** too much load on the store. **Status:** fixed. **Found by:** the simulator.

**How it showed.** In seed 79 of `--upgrade`, 33 transfers ran with 32 permits.

**Cause.** A spare was uploading on an earlier leader's permit, and the new leader waited for spares only if the operator had set a bound.

**Fix.** It waits for them under any bound.

**Test.** `a_job_keeps_its_build_through_a_rolling_upgrade_and_ends_once_that_is_taken_back`.

**Cost.** If workers are missing at a takeover, new transfers wait for up to three quarters of a failure timeout.
