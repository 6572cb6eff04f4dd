# A spare that joined late cost a job all the work that it could not save

**Harm:** a needless rollback. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** One member's scratch disk was full for most of a job. A worker joined, and the job went from superstep 816 back to 83.

**Cause.** A member that keeps no segments was replaced as soon as there was a spare, whatever the rollback would discard.

**Fix.** It is replaced only while that is cheap, which is until it has missed checkpoints for twice the time that a recovery takes.

**Test.** `a_spare_that_comes_late_does_not_cost_the_work_that_a_member_could_not_save`.

**Cost.** Such a job computes on unsaved until the disk has room or a loss rolls it back. `saving.obstacle` names the worker meanwhile.
