# Three fresh seeds failed through faults of the simulator

**Harm:** test. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Seed 731054299 evicted a whole machine. Seeds 731031689 and 731022589 with `--bad-control-connections` cost a
rollback.

**Cause.** In the first, three cut links happened to meet at one machine, which is then evicted by the documented rule. In the
second, executors reported four times less often than real ones, so a sound witness looked overdue. In the third, most of a
member's links stalled together with its control connection.

**Fix.** The check allows a machine when three links of different outcasts meet at several of its workers. The suite of bad
control connections reports as often as real executors, and deals no faults of links between members.

**Test.** `control_connections_that_stall_or_are_reset_cost_no_attempt` and
`every_promise_holds_in_ten_thousand_runs_that_take_every_path`. The seeds themselves have other courses now, since the simulator
deals more kinds of fault.

**Cost.** None.

**Since then.** That suite [deals faults of links again](five-checks-could-not-fail.md).
