# A worker that had been given notice left with the only copies of the checkpoint as soon as its move was logged

**Harm:** starting over. **Status:** open.

**How it showed.** Found during the fixes, in two of 140,000 runs of the simulator. The job goes back to the checkpoint in the store, or to the start if it has none.
In `--peers --trace 1502021932`, two of three members are leaving, and the store takes six seconds to confirm the entry of their move. The members have computed on
by then, so what the two had handed over has been replaced by newer checkpoints, some of whose partitions only they hold. In `--peers --trace 1502015931`, the executor
of the one member that stays is killed just after the move is logged, and before the leaver has heard of it.

**Cause.** A move counts on the states that the leavers handed over at the stop, and nothing checks that those are still there when it takes effect. A slow worker that
leaves by a move stays in reserve until the members compute again. One that has notice is left out of the reserves (`Reserves::of_move`), and exits at once.
The simulator excuses a worker whose notice came during its last attempt, so it shows only some of these runs.

**Fix.** None has been tried. Keeping such a worker in reserve is not enough: a reserve is halted, and a halted worker that has notice exits. Nor is a leaving reserve ever recalled, and
the members of a late move would agree on an older checkpoint without asking for it. What is left to try is to seat the leavers as donors of the move's attempt
while their time lasts, or to have the members stop once more before a move that was logged late takes effect.

**Test.** `a_leaver_stays_if_the_members_have_computed_on_while_its_move_was_being_logged` and `a_leaver_stays_if_the_executor_of_its_holder_ends_while_its_move_is_being_logged`
are expected to fail.

**Cost.** None.
