# Under a new leader or during a recovery, a job waited for the silent holders of its checkpoint as if little were at stake

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fixes, by reading.

**How it showed.** Found during the fixes. An owner and its holder fell silent with 40 seconds of computing on the peers alone. The job waited for two failure timeouts instead of eight, and went back to the store's checkpoint.

**Cause.** The wait is as long as doing the unsaved supersteps again would take. A new leader had timed no superstep, and counted each as free. And until the members of a new attempt had resumed,
the count of supersteps was only what the log was certain of.

**Fix.** A leader that has timed none takes the members' mean, or else the mean of what the log has. The count is at least the superstep that the job was rolled back from.

**Test.** `silent_holders_are_waited_for_as_long_under_a_new_leader_or_during_a_recovery` (machines).

**Cost.** In those cases a job waits longer for holders that never come back, within the same limit of twelve failure timeouts. It also waits as long as it otherwise does for larger workers, before it loads afresh.
