# The doctor, and timing a job against it

All figures are from one machine of 32 cores that others were loading heavily, with the store in memory. They
show that the tools work, not what a cluster can do.

## What counts as computing

The target compares a superstep with its computing plus a bare exchange, so anything wrongly counted as
computing flatters us. The executor already had `busy`, the time not spent waiting for peers. It includes the
kernel's work on sockets, and any other process on the core, such as a tunnel that carries the traffic.

One worker, which has no peer to wait for, ran 301 supersteps on `web18` pinned to a core. Two runs of each:

| Seconds | Wall | User-mode CPU |
|---|---|---|
| Alone | 1.85, 1.53 | 1.81, 1.51 |
| Beside a busy loop on that core | 4.07, 3.87 | 2.01, 1.91 |

So computing is user-mode CPU time. It still rose by a tenth to a quarter beside the loop. Its cost is noise: the
kernel here samples the mode 250 times a second. Among 16 workers that computed for 32 ms on average the figures
ran from 22 to 43 ms, and at 1.16 s from 1.06 to 1.25. The clocks are read ten times a second and around
snapshots, not at each superstep.

## Phases

Each member's own time for a phase would not add up: a quick reader spends the slow one's reading waiting in the
survey. A phase therefore ends when its last member ends it. On `web24` with 8 workers the phases came to 8.401 s,
and the job to 8.406 s.

A wrong guess: that no member's supersteps could take longer than the phase of that name. A test soon found one
that did. A member's first superstep includes its wait for the last to end loading.

## A checkup is a job

That gives it the queue, cancelling, permits, executors, a coordinator's failover and the cleaning of its folder.
Its output is an empty one inside that folder, so claiming and committing need no special case. Control knows of
it in three places: no input to list, none to check, and a judge of its own in place of the diagnosis, which would
evict a worker and try again. No other design was built.

Findings travel in the reports, since neither the store nor the links can be trusted to carry word of their own faults.

| Workers | Asked for | The whole command |
|---|---|---|
| 8 | the default | 0.8 s |
| 64 | 200 MB, direct / relayed | 5.1 s / 6.8 s |
| 1,000 | the default | 9.8 s; 20 s on a busier machine, before the limit of 2 GiB below |

With one of 1,000 workers killed and another frozen while it ran, it named those two and no others, some 6 s later.

## What failed

- The watchdog, which bounds each step because the mesh bears with a link that trickles, was left on the test frames
  while a member waited for a silent store. The member was then reported twice, once wrongly.
- Limiting the store's trial by time, and by 16 MiB a worker, let 1,000 workers write 14.6 GiB in 2 s. Deleting
  that outlasted the doctor by over a second. The total is now 2 GiB at most, and the doctor deletes it before it ends.
- A first run on 1,000 workers, with the load average at 250 and before control was paced by the cluster's size,
  ended with the coordinator having lost touch with all of them. The doctor said so in one line, after 11 s.

## How near a job comes to the limit

[A job's status](../docs/api.md#job) has each worker's `superstep_seconds`, `computing_seconds` and `network_bytes`. Divide each by its `supersteps`.
Compare the first with the second plus the doctor's time for an exchange whose `sent_bytes` is the third. Any excess is the engine's overhead.
CPU time is sampled, so for a job that computes for under a second, use the mean over the workers.
