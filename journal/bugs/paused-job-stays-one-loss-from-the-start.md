# A paused job kept single copies of its checkpoint for as long as the pause lasted

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A job that needed all of its three workers lost one, or let it go on SIGTERM, and paused. Any time later a second was killed, and the job went from superstep 1,694 to 0.

**Cause.** A halted attempt neither makes copies again nor uploads. It salvaged its checkpoint only for another job's sake, or for workers with notice.

**Fix.** A job whose pause has lasted for four failure timeouts salvages its checkpoint in any case, unless the store has it. It keeps its workers, and their copies.

**Test.** `a_pause_that_lasts_saves_the_checkpoint_although_nobody_asks_for_the_workers`

**Cost.** Each long pause uploads the survivors' states and copies once, and the job may then resume from the store rather than from memory.
