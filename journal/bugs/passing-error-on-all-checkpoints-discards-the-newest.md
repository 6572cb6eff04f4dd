# A passing error on all stored checkpoints discards the newest

**Harm:** lost work. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Every read of every stored checkpoint failed with an input/output error for a few minutes. After 195 s the newest was given up, although it was sound, and the same began for the one before.
It came with the fix for [a file on a bad sector](unreadable-file-in-the-store-holds-a-job.md).

**Cause.** The job waited only as long as the work between the two checkpoints had taken. That took the older one to be readable, which nobody knew. Time spent waiting for absent workers counted towards the wait too.

**Fix.** All the work in the checkpoint is at stake, unless the leader has read a file of the one before and the newest has failed again since. The wait is timed by itself.

**Test.** `an_error_on_all_stored_checkpoints_costs_none_if_it_is_shorter_than_the_jobs_work`. The two tests after it show that the wait ends, and that one bad checkpoint is still given up soon.

**Cost.** A job whose checkpoints are all unreadable for good waits about twice as long as its work took before it starts again, once for each of the two.
An error that outlasts the job's work still costs the checkpoints, as it would in the tester's run, whose job had worked for 8 s.
