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

**Under load.** PageRank of 268 million edges on four nodes of one machine, with a task killed and later a requeue, matched the reference in three attempts.
The requeue's SIGTERM reached the workers, so the job resumed at superstep 37 and not at its regular checkpoint of 30.

**What failed.** The script first ignored SIGTERM while it cancelled. The coordinator that it starts for that inherited this, and outlived the batch job;
the test's search for processes that are left found it. With `--mem 0` Slurm names no amount, so the worker finds its own limit.

## Ray

**Problem.** Ray restarts actors, not their children, and a worker that is left behind would keep its memory and its place.

**Choice.** One actor for each process. The kernel kills the child with the actor, and the actor exits a second after the
child, so `max_restarts=-1` is all the supervision there is. Closing a pipe, as the Python client does to its commands, was
not tried: a stopped process would not notice. Workers are placed singly, so that each comes back wherever there is room.
A bucket's credentials are an argument of the actor, because Ray passes a `runtime_env` to its workers on a command line.

**A wrong guess** was that a child always survives a SIGKILL of its actor. With our death signal taken out, that test still
passed, as the raylet cleans up. So another test stops the raylet first, and that one fails without the signal.

**Measured** on Ray 2.61, with the dev build on a busy machine, and each node a raylet in a process namespace:

| Run | Result |
|---|---|
| Starting 12 workers on 4 nodes | 5.5 s with Python's own start, three to a node |
| A node of 3 workers killed in PageRank on 67M edges | 2.0 s of recovery, done in attempt 3, within 3e-15 of the reference; the three came back, one on each other node |
| The node of the leader and a worker killed in `checksum` | 9.3 s of recovery, 48 supersteps redone, exact |

## Kubernetes

**Kustomize, not Helm.** There are few settings, and `kubectl` renders it, so the tests see what a user would apply.

**Readiness.** If only the leader were ready, the Service would reach only the leader, but a Deployment would never
have both replicas available, and its disruption budget would never let the leader go. So both are ready, and a standby
redirects. The price is that the redirect names a pod's address, which may lead nowhere from outside. This is reasoned
from Kubernetes' rules, and was not tried.

In the local rollout the second coordinator was stopped 0.2 s after its replacement started, which led only 1.0 s after
starting. Meanwhile a worker left without a leader, and 1,613 supersteps were redone. Hence `minReadySeconds`.

**Limits.** A worker already read its cgroup. With made-up files over `/sys/fs/cgroup` it took 3 threads and 1 GiB from
version 1's, and 2 threads and 2 GiB from version 2's. The manifests pass the limits anyway, where a test can see them.

**The first process ignores SIGTERM** unless it has a handler. Before hand-over existed, a worker that was run as one sat
out its whole 30 s of grace. `lockstep wait` has no handler, so the nightly pod's grace is 1 s.

**The image** was built once with buildah. No registry could be reached, so its two bases were stand-ins, made of Debian's
packages and the machine's Rust 1.95. It added a command of 28 MB to the base, and ran and verified a job as user 65532.
