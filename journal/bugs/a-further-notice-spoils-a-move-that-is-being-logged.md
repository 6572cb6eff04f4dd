# A notice that came while a move was being logged made the move redo a superstep

**Harm:** broken promise. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in one of 15,000 runs of the simulator with `--peers`. In `--peers --trace 1740000807`, nothing failed, but two more workers were given
notice just after the members had stopped for a move. The move resumed one superstep before the one that they had reached. The answer was right.

**Cause.** A further leaver made a new order to stop, even if the entry of the first move was already on its way to the log. Members stop only at a barrier, so a new order sends
them into another superstep. The move then interrupted their copies of the next checkpoint, and resumed from the first stop. An order that was withdrawn meanwhile did the same: because the job
could not spare the further leaver, because a joiner had gone, or because the store had refused the entry once or had taken two seconds.

**Fix.** A job knows whether the log takes the entries of a step. While its move is being appended it leaves the order as it is, for as long as the members would wait anyway. The further
leaver goes by the next move. A move that has only met a busy log can still be changed, since nothing of it is on its way.

**Test.** `a_further_notice_leaves_the_stop_alone_while_its_move_is_being_logged` and `a_slow_log_leaves_the_stop_alone_for_as_long_as_the_members_would_wait` fail without the fix.
`a_worker_whose_notice_comes_while_a_move_is_being_logged_leaves_by_the_next` shows that the further leaver is not forgotten.

**Cost.** If the store goes down just as a move is logged, the members stand still for the whole 3 s. They used to compute on at its first error.
