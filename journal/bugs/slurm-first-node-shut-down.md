# A shutdown of a Slurm job's first node cancelled the job and deleted its checkpoints

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. SIGTERM to the processes of the first node, or SIGKILL to the script's `lockstep wait`, cancelled the job. If that node
was set down while it was alive, the batch job failed and was not requeued.

**Cause.** The script took every signal for `scancel` unless Slurm had counted a requeue. A live node that is set down kills the script and reports it,
so Slurm ended the batch job before the [watcher](slurm-first-node-lost.md) looked again.

**Fix.** The script cancels only if Slurm is ending the batch job, and requeues one that is still running. It starts a killed `lockstep wait` again.
The watcher, when Slurm ends it, requeues the batch job if the script died of SIGKILL. If the watcher is killed at the same time, the batch job
fails and keeps its checkpoints, and `scontrol requeue` resumes it.

**Test.** `test_a_first_node_that_is_taken_away_alive_requeues_the_batch_job` and `test_a_killed_wait_is_started_again`.

**Cost.** A signal that `scancel --batch --signal` sends to the script alone now requeues the batch job. Plain `scancel` cancels it as before.
