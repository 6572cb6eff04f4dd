# Retention

**The problem.** A job's graph and checkpoints went with its end, but four things stayed for good: users' code, the tables
of a Python client that was killed, the job's line in every listing, and now its history. The rule for removing them
must hold up under a deposed leader that wakes hours later, and under a wrong clock.

## What an expired job keeps

| Option | Why not, or why |
|---|---|
| Delete its entries in the log | A sleeper could create one of those positions again, and believe that it leads. |
| Log an expiry and forget the job | `--job-id` would run a second time, a late `wait` would hear "no such job", and a claim left on its output could never be shown to be stale. All three would hang on a clock. |
| Log an expiry and drop its list of workers | The simulator holds that an ended job's status never changes, and that is worth more than the bytes. |
| **Keep its id and last status, and hide it** | No entry is needed, and no promise depends on time. |

So the log and a coordinator's memory still grow, by one status a job: about 100 bytes for each of its workers. A new store
starts both afresh.

## Code

It lay under its hash alone, shared by all jobs. Any rule for deleting it then races with a client that has just uploaded
the same bytes for a new job. It now lies in the job's own folder, which no other job will ever use. That costs nothing,
as each submission uploaded it anyway. The audit noticed that a refused or repeated submission leaves its copy until a sweep.
The client does not remove it, since another client may just have had the same job accepted.

## Whose clock

The tests run coordinators with wrong clocks. Ages are therefore differences between two of the store's own modification
times: that of the leader's beacon, and that of the entry which ended the job. Timing the wait in the leader's memory, as
is done for beacons, would never reach 30 days under Slurm, where a coordinator lasts for one job.

## A wrong first version

It removed any old folder under `clients/`, `jobs/` or `history/` that no job owned. But a store may be the root of a bucket
that has a `clients/acme` of its own. Now only names of the exact form that our clients write count as strays.

The simulator runs with a retention of 20 s, so sweeps meet all of its faults. It never reaches the day that strays need;
the tests of the state machines cover those.

A job's folders went whole, whatever was in them. A job named `n` with its input and output under the store's `jobs/n/` was reported done, and both were then deleted. Such
a job is now refused, and a folder of histories goes only if it holds nothing else.
