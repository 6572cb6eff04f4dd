# A Slurm batch job held its nodes for ever when the node of its script died

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Slurm showed the batch job as running, with nothing left to restart its tasks or to end it.

**Cause.** With `--no-kill`, Slurm only takes a dead node out of the allocation, even if the script ran there.

**Fix.** A step on another node looks every five seconds whether the script's node is still in the allocation, and requeues the batch job if not. Dropping `--no-kill` would have made every lost node cost a requeue.

**Test.** `test_the_loss_of_the_node_that_runs_the_script_requeues_the_batch_job`.

**Cost.** One more step, and a call of `squeue` every five seconds.
