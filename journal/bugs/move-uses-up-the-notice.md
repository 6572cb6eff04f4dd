# A move that cannot finish uses up the notice of leavers that have the only copies

**Harm:** starting over. **Status:** open. **Found by:** a tester of the core.

**How it showed.** An owner and its holder got SIGTERM together, in a job that could go on without them. Sending a member's states took 9 seconds, and the store was slow. The job went from superstep 236 to 0. The answer is right.

**Cause.** A move sends the leavers' states twice: to their holders, and then to members that stay. The job waits 15 seconds for that, and the leavers then begin afresh as donors, with three seconds left.

**Fix.** None has been tried. A shorter wait would turn slow moves that succeed into rollbacks. The leavers would have to copy straight to members that stay, or the leader would have to know what a copy takes.

**Test.** `leavers_that_have_the_only_copies_become_donors_in_time_if_their_move_is_slow` is expected to fail.

**Cost.** None.
