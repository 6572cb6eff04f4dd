# Launchers

An existing cluster engine places and restarts the processes, and each launcher is a thin wrapper.

## Slurm

**Problem.** Slurm places tasks but never starts one again, and by default a lost node ends the whole allocation.

**A step for each process.** One wide `srun` is cheaper, but a task that is killed in it stays dead. A loop inside the task would bring
back a killed worker, but not a killed task; that was not built. So the script keeps one `srun` going for each process. Each takes 3.9 MiB
on the first node, so 800 nodes would need about 3 GiB there. No more than four have been run.

**A requeue or an end?** A requeue, `scancel` and the time limit all arrive as SIGTERM. Leaving the job open in all three would keep its claim on
the output, with no coordinator left to cancel it, and the store's next batch job would run it first. Slurm raises the job's restart count before
it signals a requeue, so the script cancels only if that count has not moved. The price is that a job which runs out of time loses its checkpoints.

**How many workers.** Submitting with `--workers` set to the number of nodes would fail a job whose node is lost before it starts, and would make a
requeue onto another number of nodes a different job. So the script waits for the workers, and the job takes those that are there.

**What failed.** The script first ignored SIGTERM while it cancelled. The coordinator that it starts for that inherited this, and outlived the batch job;
the test's search for processes that are left found it. With `--mem 0` Slurm names no amount, so the worker finds its own limit.
