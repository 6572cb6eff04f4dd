# A worker that had been given notice left with the only copies of the checkpoint as soon as its move was logged

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in two of 140,000 runs of the simulator. The job went back to the checkpoint in the store, or to the start if it has none.
In `--peers --trace 1502021932`, two of three members are leaving, and the store takes six seconds to confirm the entry of their move. The members have computed on
by then, so what the two had handed over has been replaced by newer checkpoints, some of whose partitions only they hold. In `--peers --trace 1502015931`, the executor
of the one member that stays is killed just after the move is logged, and before the leaver has heard of it.

**Cause.** A move counted on the states that the leavers had handed over at the stop, and nothing checked that those were still there when it took effect. A slow worker that
leaves by a move stays in reserve until the members compute again. One that had notice was left out of the reserves, and exited at once.

**Fix.** A worker that has notice is a reserve like any other. It stays until the members compute again or its 20 s are up,
and [at first only until the job paused](a-halt-sends-a-needed-leaver-away.md). It is seated as a donor if the move fails. If the members have computed on by the time that their move is logged, and
lack part of their checkpoint without those who leave, that attempt is replaced by one with donors.
Leavers that could not hand over in time, as when all members have notice and only spares are left, have a turn as donors too. They used to be left out.
An executor that ends while an attempt is being logged shows as a breakdown in two attempts. That evicted its worker, which could pause the job and let the leaver go, so it now counts once.

At first a leaver still went too early in three cases: if the attempt with donors was slow to be logged too, if it had to connect again, and if supersteps took over 15 s, although donors need no barrier.

At first the leader judged by its reports whether a move was late, which [could be wrong either way](a-late-move-is-misjudged.md).

**Test.** `a_leaver_stays_if_the_members_have_computed_on_while_its_move_was_being_logged`, `a_leaver_stays_if_the_executor_of_its_holder_ends_while_its_move_is_being_logged`,
`a_leaver_stays_while_the_attempt_after_a_late_move_is_slow_to_be_logged_too`, `a_leaver_that_is_being_read_from_stays_when_it_has_to_connect_again`,
`a_leaver_stays_until_its_move_has_resumed_but_never_beyond_the_grace` and `members_that_all_have_notice_hand_their_checkpoint_on_to_spares`.

**Cost.** A worker that has notice exits when the job computes again without it, rather than when its move or the next attempt is logged. A late move that needs donors counts as a rollback, and an attempt with donors raises `attempt` by one more.
