# A Slurm batch job holds its nodes for ever if its first, second and last are lost together

**Harm:** hang. **Status:** fixed. **Found by:** the author of [the fix for the loss of the first two](slurm-first-two-nodes-lost.md).

**How it showed.** This is from reading the script. The batch job keeps its other nodes until somebody requeues or cancels it.

**Cause.** Only the second and the last node watch the one that runs the script.

**Fix.** Every other node watches too. They take turns, so the controller gets three calls of `squeue` in five seconds whatever the size of the allocation.

**Test.** `test_the_loss_of_the_first_two_nodes_together_requeues_the_batch_job` also loses the last node.

**Cost.** Each node has one more step.
