# The loss of the log's end went unnoticed if the beacons were lost too

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** While no coordinator ran, the last entries and `coordinators/` were deleted. The next coordinator started, and a confirmed job was unknown.

**Cause.** A shorter log is a valid log, and only beacons said how long it had been.

**Fix.** A coordinator that finds no leader's beacon looks for saved files or a history of a job that the log lacks, and refuses the log if there are any. `store adopt` accepts the loss. A lost entry that has left no such file cannot be told from one that was never written: a queued job's listing looks like that of a refused submission.

**Test.** `a_log_that_has_lost_a_job_together_with_the_beacons_is_refused_until_it_is_adopted`.

**Cost.** One more reading of the beacons at a coordinator's start.
