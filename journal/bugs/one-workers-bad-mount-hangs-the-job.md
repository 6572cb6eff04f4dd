# A job waited for ever for a worker whose own mount hung, although spares stood by

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** One member's calls to the input, the output or the store never returned, or it alone was over its quota, or the
input failed on both members of one machine. The job never ended, or saved no checkpoint.

**Cause.** Only a call that had failed made a member count as waiting. A quota was never held against a worker, and nor was a
fault of more than one member in eight.

**Fix.** Each call to a folder is noted while it is under way, and the executor reports one that has lasted three failure
timeouts. That member is treated like one that cannot reach the files, and so is one that cannot save. The members of one machine
may be suspects together, and a quota counts once all others have finished writing.

**Test.** `a_job_goes_on_without_a_worker_whose_mount_or_scratch_disk_hangs`,
`members_that_alone_are_kept_from_storage_are_left_out_whatever_keeps_them` and
`a_call_is_named_once_it_has_lasted_but_not_for_a_pause_or_for_the_calls_before_it`

**Cost.** A lock and a map entry for each call to a folder, and a field in the protocol. One call that takes over fifteen failure
timeouts on one worker alone costs that worker and a rollback, three times in a job at most.
