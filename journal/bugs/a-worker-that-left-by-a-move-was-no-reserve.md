# A worker that was evicted by a move dropped its states before they had been copied again

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes. In the simulator a slow worker left by a move, and its holder was killed in the same moment. The job went back to the store's checkpoint, although it had lost only one worker. The same happened if the holder was killed while the move was awaited.

**Cause.** Only a rollback kept the workers that it left out in reserve, and a worker that was evicted for slowness stayed out of the next attempt whatever it held.

**Fix.** A move does so too, unless they have been given notice. A slow worker that awaits its move is let off if a loss leaves it with the only copies.

**Test.** `a_slow_worker_that_has_left_by_a_move_brings_its_states_back_if_their_holder_dies_in_that_move` and `a_slow_worker_whose_holder_dies_before_its_move_stays_for_the_next_attempt`.

**Cost.** Such a worker keeps its executor until the move is over.
