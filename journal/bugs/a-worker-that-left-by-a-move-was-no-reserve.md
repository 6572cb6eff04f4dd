# A worker that was evicted by a move dropped its states before they had been copied again

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes. In the simulator a slow worker left by a move, and its holder was killed in the same moment. The job went back to the store's checkpoint, although it had lost only one worker. The same happened if the holder was killed while the move was awaited.

**Cause.** Only a rollback kept the workers that it left out in reserve, and a worker that was evicted for slowness stayed out of the next attempt whatever it held.

**Fix.** A move does so too, unless they have been given notice. A slow worker that awaits its move is let off if a loss leaves it with the only copies.

**Test.** `the_checkpoint_of_a_move_that_leaves_a_slow_worker_out_outlasts_a_loss_in_that_move` and `a_loss_just_before_a_slow_worker_is_left_out_costs_no_checkpoint`.

**Cost.** Such a worker keeps its executor until the move is over.
