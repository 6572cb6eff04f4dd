# A move that cannot finish uses up the notice of leavers that have the only copies

**Harm:** starting over. **Status:** open. **Found by:** a tester of the core.

**How it showed.** An owner and its holder got SIGTERM together, in a job that could go on without them. Sending a member's states took 9 seconds, and the store was slow. The job went from superstep 236 to 0. The answer is right.

**Cause.** A move sends the leavers' states twice: to their holders, and then to members that stay. The job waits 15 seconds for that, and the leavers then begin afresh as donors, with three seconds left.

**Fix.** One was tried and undone. It gave a move up for donors if its checkpoint had not been copied after a superstep and 7 seconds. That saved a job whose links were all slow alike.
But if only one member's link is slow, its states cross that link once, and the first copy may take most of the wait. The fix threw 7 seconds of that copy away, and the donor could not send it all again in the rest of its notice.
With one leaver whose copy took 11 to 12 seconds, the job started over in 7 of 7 runs with the fix, and in none of 7 without it. A slow link of a member that stayed turned a move into a rollback.
A sound fix would have to know from the bytes copied so far what a whole copy takes, or have the leavers copy straight to members that stay.

**Test.** `leavers_that_have_the_only_copies_become_donors_in_time_if_their_move_is_slow` is expected to fail.
`a_move_is_waited_for_although_one_slow_link_holds_its_checkpoint_up_for_most_of_the_wait` fails with the fix that was undone.

**Cost.** None.
