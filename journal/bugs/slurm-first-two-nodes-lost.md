# A Slurm batch job held its nodes for ever if its first two were lost together

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. The first two of four nodes lost power and were set down. The job was done on the others, but the batch job never ended.

**Cause.** The only [watcher](slurm-first-node-lost.md) of the script's node ran on that node's neighbour.

**Fix.** The last node has a watcher too. One on every node would have each of them call `squeue` every five seconds, so [the loss of all three at once](slurm-first-node-lost-with-both-watchers.md) still needs `scontrol requeue`.

**Test.** `test_the_loss_of_the_first_two_nodes_together_requeues_the_batch_job`.

**Cost.** With three nodes or more, one more step, and one more call of `squeue` every five seconds.
