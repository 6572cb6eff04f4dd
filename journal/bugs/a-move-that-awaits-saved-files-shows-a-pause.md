# A job showed as paused for a move that waited for the store, although its members computed on

**Harm:** broken promise. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in `--peers --trace 1817021654`. The store went down as the members stopped for a joiner. The job showed as paused at superstep 7, and later for the same reason at superstep 8.

**Cause.** An entry waits until the leader has seen the saved files that it names. A move was called off if the log was out of reach, but not if that look was. It stayed proposed, and so showed as a pause, while the members
gave up waiting for it.

**Fix.** Whatever keeps an entry from the log calls a move off. It is ordered again when the store answers.

**Test.** `a_move_that_waits_for_a_look_at_saved_files_is_called_off_and_shows_no_pause`.

**Cost.** A look that takes over two seconds costs a second stop.
