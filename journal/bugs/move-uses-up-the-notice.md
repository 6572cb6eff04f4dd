# A move that cannot finish uses up the notice of leavers that have the only copies

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** An owner and its holder got SIGTERM together, in a job that could go on without them. Sending a member's states took 9 seconds, and the store was slow. The job went from superstep 236 to 0. The answer is right.

**Cause.** A move sends the leavers' states twice: to their holders, and then to members that stay. The job waits 15 seconds for that, and the leavers then begin afresh as donors, with three seconds left.

**Fix.** [Checkpoints are files that workers keep](../checkpoints-outlive-processes.md), and the mechanism that had this bug is deleted.

**Test.** `leavers_hand_the_checkpoint_on_although_their_move_is_too_slow`.
