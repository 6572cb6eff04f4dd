# Workers that are slow but alive

[Moves](moving-partitions.md) have replaced this rule, and relieve a worker from a quarter slower on. They keep its way of telling slow from busy, and its limit on evictions.

**Problem.** Every barrier waits for the slowest worker, so one that is five times slower makes the job so.

**Options.** Moving some of its partitions away would keep its remaining strength, a fifth of one worker.
Evicting it uses the recovery that exists, and takes a spare if there is one. Only eviction was built at first.

**Telling slow from busy.** Time alone would evict the owner of a hub's uncombined inbox. Members report
work in units of about an edge, and a straggler must be 2.5 times slower both in time and for its work, for
three windows of a second, while it is busy for 40% of the time. That share began at 60%; it was lowered
on the argument that a process which is stopped while at a barrier counts that time as waiting.

It is evicted only if the job can go on at once, if the rollback is cheaper than the delay so far, and for
a quarter of the members at most, since a cause that lies in the partitions would move with them.

Among many machines the delay is measured against the next slowest; see `control-at-scale.md`.

**What is left.** A worker that computes slowly only while loading is not noticed; for slow links see `slow-links.md`.
