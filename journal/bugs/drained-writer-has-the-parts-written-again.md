# SIGTERM to a member that has written its part can have all parts written again

**Harm:** broken promise (P69). Nothing is lost. **Status:** fixed. **Found by:** a tester of the fixes to recovery.

**How it showed.** One of four members left on SIGTERM with its part staged, while the others wrote for 44 s and the store was too slow to take the last checkpoint. The job ended in attempt 2 after 90 s, instead of in attempt 1 after 46.

**Cause.** [The fix for members that are lost after writing](a-member-lost-after-writing-is-not-replaced.md) makes their copies again, which only a new attempt can do.

**Fix.** [Checkpoints are files that workers keep](../checkpoints-outlive-processes.md), and the mechanism that had this bug is deleted.

**Test.** `a_member_that_leaves_on_notice_after_writing_costs_no_rollback_however_long_the_others_write`.
