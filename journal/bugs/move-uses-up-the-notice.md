# A move that could not finish used up the notice of leavers that had the only copies

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** An owner and its holder got SIGTERM together, in a job that could go on without them. Sending a member's states took 9 seconds, and the store was slow. The job went from superstep 236 to 0. The answer is right.

**Cause.** A move sends the leavers' states twice: to their holders, and then to members that stay. The job waits 15 seconds for that, and the leavers then begin afresh as donors, with three seconds left.

**Fix.** If the first of those two copies has not ended after a superstep and 7 seconds, the second cannot end in time. Leavers that have the only copies then become donors, which send their states once.
A move whose checkpoint has been copied by then is waited for as before.
What is left of the notice [can still be too short](leavers-wait-too-long-to-be-donors.md).

**Test.** `leavers_that_have_the_only_copies_become_donors_in_time_if_their_move_is_slow`, `a_slow_move_is_waited_for_if_its_checkpoint_has_been_copied_in_time`

**Cost.** A move whose checkpoint is held up for 7 seconds by something that passes becomes a rollback to the checkpoint on the peers.
