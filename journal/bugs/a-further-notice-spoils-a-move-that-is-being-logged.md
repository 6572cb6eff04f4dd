# A notice that comes while a move is being logged can make the move redo a superstep

**Harm:** broken promise. **Status:** open.

**How it showed.** Found during the fixes, in one of 15,000 runs of the simulator with `--peers`. In `--peers --trace 1740000807`, nothing fails, but two more workers are given
notice just after the members have stopped for a move. The move resumes one superstep before the one at which they had stopped. The answer is right.

**Cause.** A further leaver makes a new order to stop, even if the entry of the first move is already on its way to the log. The members begin to copy their states again under the
new order, and the move interrupts that. It seems that they have by then let go of the checkpoint of the first stop.

**Fix.** None has been tried. The leader should give no new order while the entry of a move is on its way, but a job does not know whether the log has taken up what it proposed.
If it merely kept an order that it has followed up, a move that met a busy log would never be made. What is left to try is to tell the job, or to have the members keep the checkpoint of the first stop.

**Test.** `a_further_notice_leaves_the_stop_alone_while_its_move_is_being_logged` is expected to fail.

**Cost.** None.
