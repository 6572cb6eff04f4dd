# Save the graph once, and state often

**Problem.** A few workers fail in every run. Yan et al. (2016) found saving state without edges over
ten times cheaper than saving all. A lost worker's part must go to a spare or to the survivors in a
fraction of the load time, and a loss during loading must not make everyone read again.

**One mechanism.** Each attempt starts with every member getting its partitions from the cheapest place:
memory, the saved graph, or the input. The first load is the attempt in which all are missing; a damaged
file is a partition that is missing once more. There is no separate recovery path to go stale.

**Spools.** A worker lost in loading had received edges from everyone, so the others must be able to send
them again. Keeping them in memory would double the loading peak, about 6 bytes an edge each way. They are
kept packed in an unlinked scratch file instead, which also lets the cuts be chosen before anything is sent.

**Many small partitions, or splitting a lost one on demand?** Splitting needs the survivors to cut and
lay out edges during recovery, and state keyed by something finer than a partition. With 16 or more
partitions a worker, adoption is reading a file. The cost is more rows, since rows do not combine across
partitions; slots still do, so the traffic is the same. Only this one was built.

**Checkpoints** hold values, flags and [sometimes](light-checkpoints.md) the inbox, by partition. Members vote at the barrier, so all
snapshot the same superstep without the coordinator on the path. The bytes that are uploaded are the
bytes that a survivor rolls back from, so both ways run the same code. One more is taken after the last
superstep, so that a loss while writing redoes nothing.

**A wrong guess** was to take that last checkpoint alongside the writing. A worker killed as soon as the
job showed `writing` always beat it, and 13 of 50 supersteps were redone; with one early checkpoint it
would have been the job. Writing now waits for it (`e65cdf8`), but no longer than half the time that it
protects, or half a second. The figures for recovery are in `runs-on-one-machine.md`.
