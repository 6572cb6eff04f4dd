# Five checks would have passed over a fault

**Harm:** test. **Status:** fixed. **Found by:** a check of the tests with planted bugs, and a review of those that had been loosened.

**How it showed.** The planted `policy-move-counts-as-a-failure` and `prepared-graph-is-awaited` were missed. The review found the other three gaps by reading.

**Cause.** In the test of moves, each move resumed from a later superstep, so it would have counted as progress even if taken for a failure.
Checkpoints no longer wait for the graph, so awaiting a prepared one mainly keeps the members' spools, which nothing looked at.
The simulator's suite of bad control connections had [stopped dealing faults of links](three-fresh-seeds-fail-the-simulators-own-checks.md).
The audit blocks SIGTERM while it starts a process, which hides a handler that is installed late. CI let Python's tests skip for lack of root.

**Fix.** A new test makes four moves at one barrier. The simulator demands that members hear that a prepared graph is saved. Its suite deals faults of links again, and passed 4,400 seeds. A process now gets SIGTERM as it opens its first file. A skipped test of Python's fails in CI.
The audit still blocks the signal, since no program can handle one that comes before its own code runs. Such a process has no work to hand over.

**Test.** `scripts/planted-bugs prepared-graph-is-awaited`, `moves_at_one_barrier_are_not_taken_for_attempts_that_die_without_progress`, `control_connections_that_stall_or_are_reset_cost_no_attempt` and `a_process_that_is_given_notice_while_it_installs_its_handler_exits_with_success`.

**Cost.** None.
