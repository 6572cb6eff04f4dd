# A program that always crashes was tried again for ever if its crash could not be shown on a second machine

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. It came with [the one for a machine's hardware fault](one-machines-hardware-fault-fails-the-job.md). A job could not spare the machine on which its program crashed, and its
other machine was too small for the partitions in question, or so much slower that it never got to the crash first. The job paused, took the worker back, crashed again, and never ended.

**Cause.** A crash failed the job only once it had happened on two machines, or if there was no second one at all.

**Fix.** The job keeps track of the partitions that were on the machine of every crash. From the third crash without progress on, it fails if some are left and that crash has cleared none of them, or if it has no checkpoint
to keep. It waits for another machine only if the same one has crashed with other partitions too.

**Test.** `a_program_that_always_crashes_fails_its_job_although_no_other_machine_has_room_for_its_partitions` and
`a_job_that_has_nothing_to_keep_does_not_wait_for_a_machine_on_which_its_program_may_not_crash`.

**Cost.** A faulty machine fails a job that can neither spare it nor try all of its partitions elsewhere, as it did before that other fix.
