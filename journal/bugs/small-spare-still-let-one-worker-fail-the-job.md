# Beside a spare that was too small, one worker still failed the job if its neighbour had broken down once, or by filling its disk

**Harm:** starting over. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading, and then shown in the state machines. All members are on one machine, and the only spare is on another and too small.
One member's executors keep dying after another's has died once, or one member's scratch disk keeps filling. The job fails, although it would have paused without that spare.

**Cause.** [An earlier fix](small-spare-lets-one-worker-fail-the-job.md) tried the worker's neighbours only for breakdowns, and only while no other worker had had one.

**Fix.** They are tried for every kind of trouble, until it has spread as far as would fail the job on a cluster of one machine.

**Test.** `beside_a_small_spare_neither_a_neighbours_one_breakdown_nor_one_small_disk_fails_the_job`

**Cost.** A job whose own fault it is may take a few more attempts to fail on such a cluster.
