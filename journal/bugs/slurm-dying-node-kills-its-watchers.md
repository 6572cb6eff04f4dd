# A first node that died slowly took its watchers along, and the batch job hung

**Harm:** hang. **Status:** fixed. **Found by:** a rerun of an earlier reproduction on a busy machine.

**How it showed.** The first node's processes were killed one after another. In 2 of 4 runs all steps were gone, and the batch job stayed `RUNNING` with no restart.

**Cause.** Traces of the watchers ended in their first `sleep`, with no trap run, so they had got SIGKILL. That ruled out the first guess, which was a SIGTERM between two ticks. Each `srun` forks a child
that kills the step once `srun` itself dies, and the watchers' `srun`s run on the first node. A power cut ends parent and child together, but a kill that reaches the parent first does not.

**Fix.** The script kills that child of each watcher's `srun` as soon as it appears. The reproduction then held in 4 of 4 runs. This rests on how `srun` works in Slurm 22.05, which is no documented interface.

**Test.** `test_the_watchers_outlive_a_first_node_whose_processes_are_killed_one_by_one`.

**Cost.** The first node needs `pkill`. Without it the script behaves as before.
