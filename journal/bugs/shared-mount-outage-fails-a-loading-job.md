# A short outage of the mount that held both the store and the input failed a job that was loading

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. The one mount with the store and the input was away for 3 s while a job loaded, or resumed from a
checkpoint. The job failed because a file had vanished, and its checkpoints were deleted.

**Cause.** The coordinator's own look at the file found the same bare mount point as the worker's. It kept that verdict, and logged it as soon
as the store was back, when the file was back too.

**Fix.** If both may be on one disk, a file that seems unreadable is looked at again after the store has answered. So is an input whose first
listing fails while the store is down. That alone was not enough: the members' complaints counted as a general refusal, which fails a job without a checkpoint.
So they are excused once, if the coordinator's look meets an outage or if they would fail the job. That fix failed too, as a tester of the fix showed: a second outage during the load failed the job, since only a superstep renewed the excuse.
Now the coordinator also asks the store when a member complains, and an outage that it sees there always excuses the members. An outage that is over before the coordinator looks is still excused only once.
The first listing had a like gap: it was repeated only if the store was found down, and a quick remount was over by then. It is now repeated after any failure.
An input on a mount of its own [has a fix of its own](outage-of-the-inputs-mount-fails-the-job.md).

**Test.** `an_input_that_vanishes_and_returns_with_the_store_fails_no_job`, `an_input_that_vanishes_with_the_store_again_and_again_fails_no_job`,
`a_remount_during_the_first_listing_fails_no_job` and
`an_input_that_all_members_miss_but_the_coordinator_finds_gets_one_more_try`.

**Cost.** An input file that is missing from a disk is looked at twice before its job fails, and an input on a disk that is refused is listed twice. A job whose input only its workers
cannot read takes one more attempt to fail.

**The tests today.** `an_input_that_vanishes_and_returns_with_the_store_fails_no_job` has become `an_input_that_vanishes_with_the_store_again_and_again_fails_no_job`.
`an_input_that_all_members_miss_but_the_coordinator_finds_gets_one_more_try` has become `a_missing_file_pauses_a_job_and_lets_younger_jobs_pass`.
