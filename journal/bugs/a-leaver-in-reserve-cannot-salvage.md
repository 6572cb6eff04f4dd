# A worker that had notice and was in reserve left with the only copies, if no other worker could take them

**Harm:** starting over. **Status:** fixed. **Found by:** reading the code.

**How it showed.** Found during the fixes. A worker left a job by a move, and the other members were lost before the move had resumed. The leaver had all of the checkpoint and most of its notice left, but the store never got that checkpoint.

**Cause.** A leaver in reserve could only be [a donor](a-halt-sends-a-needed-leaver-away.md), which takes an heir, and only members salvage. Once it had a seat, a second fault showed. An attempt that was logged as paused from its start
seemed to have nothing that the store lacked, because the counters in that entry do not show its rollback yet.

**Fix.** If there is no heir, the workers that have notice are the members of one more attempt, in which they salvage. Whether the store has everything is now also judged by how far the attempt before had come.

**Test.** `a_leaver_saves_the_checkpoint_after_its_move_if_no_worker_is_left_to_take_it` (machines).

**Cost.** One more attempt in that case.
