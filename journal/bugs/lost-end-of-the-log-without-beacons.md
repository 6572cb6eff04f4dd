# The loss of the log's end went unnoticed if the beacons were lost too

**Harm:** lost data. **Status:** fixed as far as a store can tell, and otherwise [a documented limit](../../docs/store.md#a-damaged-log). **Found by:** a tester of the core.

**How it showed.** While no coordinator ran, the last entries and `coordinators/` were deleted. The next coordinator started, and a confirmed job was unknown.

**Cause.** A shorter log is a valid log, and only beacons said how long it had been.

**Fix.** A coordinator that finds no leader's beacon looks for saved files or a history of a job that the log lacks, and refuses the log if there are any. `store adopt` accepts the loss.
A retry is told from the job before it by the key in its folders' names. A new job's history is saved as it is confirmed, and no longer 2 s later.

**Test.** `a_log_that_has_lost_a_job_together_with_the_beacons_is_refused_until_it_is_adopted`, `a_log_that_has_lost_a_queued_retry_together_with_the_beacons_is_refused` and `a_queued_job_leaves_a_trace_outside_the_log_as_it_is_confirmed`.

**Cost.** One more reading of the beacons at a coordinator's start, and one more write for each job, for which nothing waits.

**What is left.** A queued job vanishes unnoticed if its history is lost as well, or its leader died before that write landed. The loss of a later entry of a job, such as its cancellation, shows by no file either.
The store is then exactly what a client leaves that dies before its request arrives, and a coordinator must serve that. A further witness would be one more file that can be lost with the others.
A confirmation could wait for the history, but a store that hangs on it would then stop all submissions.
`test_a_log_that_loses_its_end_and_all_traces_of_it_is_served_as_the_shorter_log` asserts what the manual says.

**Later.** A confirmation now waits for [a second file of its entry](../second-copy-of-the-log.md), so the end must be lost in both folders. `a_cancellation_outlasts_the_loss_of_either_folder_together_with_every_other_trace` shows that.
