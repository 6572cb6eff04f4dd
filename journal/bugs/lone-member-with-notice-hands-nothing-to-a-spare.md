# The only member of a job handed nothing to a spare when it got SIGTERM

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A job had one member and two idle spares, and its store needed over 15 seconds for the graph and a checkpoint. The member got SIGTERM, computed on for 15 seconds and left. The job went from superstep 9,963 to 0. The answer is right.

**Cause.** A move needs another member to hand over to. Several leavers become donors of their checkpoint on the peers, but a lone member has no holders, and so takes no such checkpoint.

**Fix.** If the store has not got the checkpoint within 7 seconds and is not on course, and another worker could take the states, the member is ordered to stop. It takes a snapshot for that,
which the leader counts as a checkpoint with a single copy. The member is then a donor.
An attempt to have the spare first join by a move was given up. The job would have computed on more workers than it asked for, and its sums would have changed their order.

**Test.** `the_only_member_of_a_job_hands_its_states_to_a_spare_if_the_store_is_too_slow_for_its_notice`

**Cost.** An upload that would have ended between 7 and 15 seconds, but did not show that, is broken off for the spare. The hand-over counts as two attempts, and redoes no superstep unless the log is slow.
