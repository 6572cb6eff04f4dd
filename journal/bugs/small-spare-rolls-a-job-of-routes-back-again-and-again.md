# A small spare rolls a job of routes back again and again

**Harm:** time. **Status:** open. **Found by:** a tester of the core.

**How it showed.** `sssp --pairs --paths` ran on four workers of 300 MiB, which each copied the graph. One got SIGTERM. A spare of 110 MiB was given 14 partitions, then 8, then 4, each at the cost of a rollback. Soon it was taken in again.

**Likely cause.** The copy is not in the job's footprint, and its need is reported as bytes for each partition, as [that of the pairs](one-small-worker-fails-a-job-that-the-others-can-hold.md) is. So the leader halves the share, which cannot help.

**Test.** `test_a_small_spare_costs_no_rollback_when_a_member_leaves` is expected to fail. It runs only with `--runxfail`.
