# A worker that joins makes a job throw away all that it could not save

**Harm:** lost work, although no worker has failed. **Status:** open. **Found by:** a tester of the core.

**How it showed.** Another program kept one member's scratch disk full, and the store was slow. The job named the obstacle, and computed on for 45 s.
A fourth worker then joined the cluster, and the job at once went back from superstep 816 to 83. Until then it had lost nothing, and at `eff07101` it computes on.

**Cause.** `Blockers::worth_replacing` takes the time of loading for the whole cost of a replacement, and `Monitor::replace` ends the attempt by a rollback.
Neither weighs the work since the last checkpoint or the work that is left, and no hand-over is tried.

**Test.** `test_p72_a_worker_that_joins_costs_no_work_while_a_member_cannot_save` is expected to fail.
