# The only member of a job hands nothing to a spare when it gets SIGTERM

**Harm:** starting over. **Status:** open. **Found by:** a tester of the core.

**How it showed.** A job had one member and two idle spares, and its store needed over 15 seconds for the graph and a checkpoint. The member got SIGTERM, computed on for 15 seconds and left. The job went from superstep 9,963 to 0. The answer is right.

**Cause.** A move needs another member to hand over to. Several leavers become donors of their checkpoint on the peers, but a lone member has no holders, and so takes no such checkpoint.

**Fix.** None has been tried. The member would have to take a snapshot at its notice and then be a donor, and every judgment of whether leavers have the only copies would have to count that snapshot. Or a spare could first join by a move.

**Test.** `the_only_member_of_a_job_hands_its_states_to_a_spare_if_the_store_is_too_slow_for_its_notice` is expected to fail.

**Cost.** None.
