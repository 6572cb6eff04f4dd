# A staged part that is lost between the commit and its publication fails the job

**Harm:** starting over. **Status:** open.

**How it showed.** Found during the fixes. If a staged part is deleted or damaged after the commit is logged and before it is published,
the job fails without `_SUCCESS`, says why, and must be run again. That time is normally well under a second, but lasts for as long as the
coordinators or the output's storage are away. A power cut does not cause it, since parts are synced before the commit.

**Cause.** A commit is final, although the job's checkpoints are still there.

**Fix.** None was built. Taking the commit back is unsafe once a part is published: another attempt may divide the vertices differently, so
the published parts would have to be deleted, and a deposed leader's late deletion could then destroy a later job's output. What is left to
try is to log the partitions of each part, and have a new attempt write only the lost parts, under their old names. The job would then have
to wait for workers again after its commit.

**Test.** `a_part_that_is_lost_after_the_commit_is_written_again` is expected to fail.

**Cost.** None.
