# A job's history

**The problem.** The job page needs each superstep's times, counts and aggregators, for up to 1,000 workers and a million
supersteps of some 10 µs. The coordinator is on no superstep's path, hears from most workers once a second, and may die.

## Who adds up the workers

Only the chosen way was built. The others were turned down on paper.

| Option | Why not, or why |
|---|---|
| Each worker reports its supersteps, and the coordinator folds them | A thousand series to carry and align, and the newest second is always incomplete |
| Each reports what is new since an acknowledgement | Reports would no longer state all that is known, and a new leader would start with a gap |
| **Members fold their times at the barrier, and rank 0 reports the whole attempt each time** | About 23 bytes more in a note, and one large report ten times a second |

A superstep's times are known only after its barrier, so they go with the next, as its bytes already did. They are floats,
since a varint would make `network_bytes` depend on the clock. Rank 0 keeps 512 spans at most, and merges pairs when they are full.
If it dies, only supersteps that are rolled back can be missing: no checkpoint completes without its report.

## What "network" means

A slow link and a slow peer both show as time blocked. But the last worker to reach the barrier waits for no peer, so the
least time that any worker was blocked is counted as the network's, with the time spent writing and reading. The rest is waiting.
This errs in two known ways. With more workers than cores, waiting for a core after a wake-up counts as blocked. And a worker
that is stopped *while* blocked can make its whole sleep look like the network. In the run below, the superstep with the most
waiting had 2.58 s of it, for a stop of 2.5 s, and 1.5 ms of network.

## Whom the barrier waits for

Each report names the neighbours that its sender is blocked on, and the coordinator takes those that are not blocked themselves.
A stopped worker's last report may say that it is blocked, so a wait is believed only while it grows. The first version would
have blamed any relay whose report was merely old, which among 1,000 workers is most of them. A relay is now named only once it has
reported since the wait began, or should have.

130 workers, relayed, on 16 shared cores, with PageRank on a web graph of 262,068 vertices. Four were stopped in turn, and the
history was asked for every 0.1 s. The stopped one was named, alone and from then on, after 0.21, 0.31, 0.11 and 0.11 s. Before that, up to
28 others were, as the last samples of a job that was still running. With 233 supersteps the history was 22 KB in the store, and 114 KB as JSON.
This has not been run on 1,000 real workers, and the simulator's executors report no supersteps or waits.

## In the store

`history/JOB/TERM` is overwritten every 2 s if it has changed, and once more as the job begins to end, beside the commit.
A reader takes the highest term that is intact, so a deposed leader needs no fence. The end itself is added from the log when a
history is read, so a coordinator that exits with its job has nothing left to write.

Deletions used to wait for every put in flight to the same store. A history's upload would then have held up the end of a
job whose output lies in the store's own folder. They now wait only for puts under the folder that they delete.
At first a checkup saved a history too. The tests that it leaves nothing behind caught that.

## Cost

Release builds before and after, run alternately on a busy machine. The least of the runs, and the median in brackets:

| | Runs | Before | After |
|---|---|---|---|
| A superstep of strict `sssp` on a chain, 1 worker | 16 | 10.52 µs (11.39) | 10.96 µs (11.51) |
| The same on 4 workers | 7 | 68 µs (91) | 54 µs (73) |
| A superstep of PageRank on that web graph, 8 workers | 10 | 1.9 ms (3.26) | 1.2 ms (3.35) |
| All of `lockstep run` on five edges and a temporary store | 60 | 75 ms (95) | 77 ms (100) |

The first row's 0.45 µs came out in two series, so the emptiest superstep does cost up to 4% more. A profile puts about 0.15 µs
of that in the functions that changed. The middle rows show only the noise. The last row's least times were equal in another series of 30.
