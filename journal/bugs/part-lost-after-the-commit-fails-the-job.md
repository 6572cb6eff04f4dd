# A part that was lost between the commit and `_SUCCESS` failed the job

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. If a staged or a published part was deleted or damaged after the commit, an upload was aborted or
a copy failed, the job failed without `_SUCCESS` and had to be run again. So did a job whose claim was removed just as it published, while
the job that had taken the claim failed too.

**Cause.** A commit was final, although the job's checkpoints were still there. Taking it back means deleting published parts, and a deposed
leader's late deletion could have destroyed a later output.

**Fix.** The commit is retracted: its staged files are deleted, then its published ones, and the next attempt writes everything again. A
removal needs an eraser, a staged file that the log names and that is deleted before the job goes on. On a disk the part is renamed into the
eraser's folder. In a bucket the eraser, whose content is unique, is copied over the part, and only that version is deleted. Only files that
came from the commit are removed. The members keep their last checkpoint until the output is whole. Writing only the lost parts was
rejected, since an attempt that goes back further may compute other values or cut other partitions, and the output would then be mixed. The
first version erased a whole output if the source of a published part was lost, which the simulator found.

**Test.** `a_part_that_is_lost_after_the_commit_is_written_again`,
`an_output_that_loses_a_part_after_the_commit_is_written_again_from_the_last_checkpoint`,
`a_leader_frozen_at_any_operation_of_a_retraction_harms_neither_the_new_output_nor_a_later_one`,
`a_deletion_that_reaches_the_bucket_late_spares_the_part_that_has_been_published_since`,
`of_two_jobs_one_is_done_although_the_firsts_claim_is_removed_as_it_publishes`, and the simulator's `--lost-parts`. The conditional deletion
has not been tried on Amazon's S3 or on Google's.

**Cost.** A job keeps its workers while it publishes, for up to a minute if others wait. The log has two more events. A lost upload or a
failed copy is waited out for 20 s, and an upload that the server denies but still lists for 15 minutes. A bucket that ignores the condition
on a deletion still fails the job, if a part has been published.
