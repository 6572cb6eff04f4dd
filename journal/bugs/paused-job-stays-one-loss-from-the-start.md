# A paused job can keep single copies of its checkpoint for as long as the pause lasts

**Harm:** starting over. **Status:** open, for a checkpoint that is ahead of the status. **Found by:** a tester of the core.

**How it showed.** A job that needed all of its three workers lost one, or let it go on SIGTERM, and paused. Any time later a second was killed, and the job went from superstep 1,694 to 0.

**Cause.** A halted attempt neither makes copies again nor uploads. It salvaged its checkpoint only for another job's sake, or for workers with notice.

**Fix.** A job whose pause has lasted for four failure timeouts salvages its checkpoint unless the store has it. It keeps its workers, and their copies. Losses before that upload has ended still count as losses together.
It does not save a checkpoint that is ahead of the superstep in its status, as one is that was taken between the last report and the pause. The status would have to show a paused job advancing, or a checkpoint beyond its superstep.
Showing that checkpoint under the lower number was tried, and the simulator rightly refused a status that names a checkpoint which the store does not have.

**Test.** `a_pause_that_lasts_saves_the_checkpoint_although_nobody_asks_for_the_workers`. `a_pause_that_lasts_saves_a_checkpoint_that_was_taken_after_the_last_report` is expected to fail.

**Cost.** Each long pause uploads the survivors' states and copies once, and the job may then resume from the store rather than from memory.
