# The log, and who leads

**Problem.** A coordinator can be killed, paused or cut off at any point, and clocks can be wrong. Two must
never both commit, and losing one should not cost the job any work.

**Safety is the log's alone.** Positions are create-only, and a leader appends only after applying all that
came before. A deposed leader finds its successor's entry in the way. A lease was not tried: it rests on a
clock, and a paused holder does not know that it has run out. After any error the writer reads the position
back and compares bytes, since a put whose reply was lost collides with itself. A damaged entry stops the
coordinator, as any guess might undo a commit.

**Liveness is the beacons'**, and a needless election costs one entry.

- A standby counts the leader's silence only over rounds in which its own write succeeded, and a slow round
  counts for at most a quarter of the timeout. So an outage of the store elects nobody.
- A refused port is grounds for taking over only at start-up. As a standing rule it would make two
  coordinators that cannot reach each other take turns for ever.
- Workers without a sure leader dial every beacon and stay connected to standbys. A new leader therefore has
  them at once, and their number tells a standby that the leader is cut off from workers but not the store.
  Only those count that say they hear the standby, since the others would follow no leader.
- A leader that cannot see the log marks what it says as *in doubt*, and workers and clients then look for a
  newer one. Without that, a leader cut off from the store would keep its workers for ever. Having all
  workers list the store regularly would also do, at 200 listings a second for 1,000 workers.
- "No such job" and "the queue is full" wait for a look at the log that began after the question.

**A pause is not logged.** Ordering members to halt is always safe. The worker remembers the order and
reports it, so that a later leader does not wait on an attempt that will never move.

**Names.** The plan was that a new worker replaces one with its name. But then two live ones take turns for
as long as something restarts the loser, and a woken one evicts its own replacement. So the holder keeps
the name until its connection closes or times out. A killed worker's closes at once, so restarts lose nothing.

**Measured**, one run each on a busy machine: PageRank on 4 workers with 3 spares, a graph of scale 18,
2,000 iterations, the fault at about iteration 700. All outputs were bit-identical to the run without faults.

| Fault | Attempts | `seconds.recovery` | `seconds.total` |
|---|---|---|---|
| None | 1 | 0 | 3.6 |
| A worker killed | 2 | 0.036 | 4.2 |
| An executor killed | 2 | 0.024 | 3.6 |
| An executor frozen | 2 | 0.038 | 8.5 |
| A worker frozen, and woken after its eviction | 2 | 0.028 | 8.6 |
| The coordinator killed and started again | 1 | 0.92 | 4.7 |
| All processes killed one by one, and started again | 3 | 5.0 | 10.9 |

The 0.92 s is workers looking for a coordinator once a second; they compute meanwhile. The 5.0 s is a new
leader waiting one failure timeout for members that came back under other names.

**Limits.** The log is never compacted, and a starting coordinator reads all of it. Two other limits have since been
mended: [a new leader forgot a job's age](bugs/a-new-leader-forgets-a-jobs-age.md), and
[workers that outlived their store ignored a new cluster](bugs/workers-ignore-a-restored-or-new-store.md).
