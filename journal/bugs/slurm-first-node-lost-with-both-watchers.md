# A Slurm batch job holds its nodes for ever if its first, second and last are lost together

**Harm:** hang. **Status:** open. **Found by:** the author of [the fix for the loss of the first two](slurm-first-two-nodes-lost.md).

**How it showed.** This is from reading the script. The batch job keeps its other nodes until somebody requeues or cancels it.

**Cause.** Only the second and the last node watch the one that runs the script.

**Fix.** None has been tried. A watcher on every node would have each of them call `squeue` every five seconds. `scontrol requeue` resumes the job from its checkpoint.

**Test.** `test_a_watcher_would_outlast_the_loss_of_the_first_two_nodes_and_the_last` is expected to fail. It checks only where watchers run.

**Cost.** None.
