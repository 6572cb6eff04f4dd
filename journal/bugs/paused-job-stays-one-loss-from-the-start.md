# A paused job can keep single copies of its checkpoint for as long as the pause lasts

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A job that needed all of its three workers lost one, or let it go on SIGTERM, and paused. Any time later a second was killed, and the job went from superstep 1,694 to 0.

**Cause.** A halted attempt neither makes copies again nor uploads. It salvaged its checkpoint only for another job's sake, or for workers with notice.

**Fix.** [Checkpoints are files that workers keep](../checkpoints-outlive-processes.md), and the mechanism that had this bug is deleted.

**Test.** `a_paused_job_saves_a_checkpoint_that_was_taken_after_the_last_report`.
