# Why wide shuffles left the links idle

**The problem.** With hashed ids, renumbering took 246 s on 100 machines and 91 on eight, with the same work for each worker. Its shuffle took 29 s against 4, and a machine sent 44 MB/s meanwhile.
The shuffle of a road graph took 27 s of a load of 38. These turned out to have four causes, and a fifth showed in the main job's profile.

| Cause | Evidence | Change |
|---|---|---|
| The mesh got its share of memory only when the graph was admitted, which is after the renumbering. So its buffers had 2 MiB, and each hop within a machine a third of that | The bench below | The stage lends it a sixteenth of what is free, and takes that back before any request would be refused |
| A graph that is nearly in order moves between neighbouring machines, over one trunk. That had 1 MiB of credit | A round trip between busy machines takes 6 to 36 ms, and 1 MiB in 24 ms is 44 MB/s. One bare TCP connection carried 109 to 309 MB/s | A lone sender gets 4 MiB. Many senders get what they got before |
| Every step waits for the slowest machine | On 32 machines, one lost half of its time to its host and was idle for 10%, while the median was idle for 64% | Each worker has less to do, and such a machine now leaves |
| [The roads' splits were read by the wrong workers](bugs/a-sorted-road-graph-is-shuffled-whole.md) | | |
| [The main job shared no memory](bugs/large-jobs-share-no-memory.md) | | |

## Buffers

A worker takes no frames while it works on a home, which lasts about half a second. With trunks a frame needs three other workers to attend to it, and a sender whose queue for any of them is full sends to nobody.

Real workers on one host did not show this, because their homes were so small that a whole pass fitted the buffers. So we timed the mesh alone, with a tenth of the real speed: 18 machines of 6 members in network namespaces, on links of 20 MB/s.
Each member slept for about 3 s and then sent 10 MB to all others in turn, four times. The first sleep and the links alone take 14 s. These are single runs.

| Seconds | All begin with the first receiver | Each begins elsewhere |
|---|--:|--:|
| Buffers of 2 MiB | 33.3 | 31.2 |
| Buffers of 32 MiB | 17.4 | 17.0 |

We had expected the order of the receivers to matter as much as the buffers. It gains little among 18 machines, and was kept because a small buffer covers fewer of 100.
A thread that passes frames on while the worker computes was not built, since the buffers leave it little to gain. It would help trunks whose workers are short of memory.

## On 32 machines

This is one run with the first two changes, 86 million edges for each worker, and an answer that was not verified. The old version took no turn on these machines.

- **Sound machines sent 120 to 235 MB/s over one trunk** in the shuffle, and were done with up to 1.1 GB after 7 s. The robbed machine made it last 17.6 s.
- **The renumbering took 197 s,** and all of its steps waited for that machine. So this run does not show what the buffers gain, and **the aim of 150 s for the load on 100 machines has not been measured.**
- A sound machine used about 500 processor seconds on it, where one of eight used about 350. Most of the growth was in misses of the cache, in the allocator, and in the gateways' two hops.

## Processor time

These are samples at 499 Hz of the whole load of `web24` with hashed ids, on a very busy host. The counting of votes did not change, and had 1,510 to 1,730 samples in all runs of 72 workers.

| Change | Workers | Samples in | Before | After |
|---|--:|---|--:|--:|
| Ids are looked up in blocks, with a loop for each miss. A minimum had also been compiled to a branch that could not be predicted | 8 | `Index::add` | 3,200 | 1,440 |
| The filter of popular pages has up to 8 MB, and cost 33 ns an edge on 32 machines. A summary of it now comes first | 72 | The loops that use it, and a few others | 4,150 | 2,550, 2,590, 2,840 |
| The next batch is prefetched, and labels are entered a thousand at a time | 72 | Unpacking and voting | 4,750 | 4,130, 4,120, 4,420 |

The last gain is within the noise here, where a home fits the cache. Together with the pool of pages and the round capacities below, renumbering on the 72 workers took 94 and 103 processor seconds instead of 130 and 123. The ids are the same.

The background thread now doubles its pause, up to 5 ms, while it finds nothing to move. The bench of the mesh then used 12.1 and 13.3 processor seconds instead of 13.9 twice.

## What was not kept

- **Our own TLS records** (`4e71377f`). rustls conducted the handshake, and records were sealed and opened in place, with three copies and two allocations less. Eight members sent each other 8 GB in 7.5 to 8.5 processor seconds instead of 8.6 to 9.7.
  With shared memory that is about half a second of the main job, which does not pay for cryptography that we would have to keep ourselves.
- **Round capacities for frames.** On separate machines glibc takes 9 µs for a frame by a rough count, probably because it sorts free blocks of every size. We could not tell this change's gain from that of the pool, so it was left out.
- **Huge pages for the heap** left the index as slow as it was, with 3,070 samples against 3,200.

## What is left

1. **Bytes.** A machine sends 14 GB while it renumbers, which takes 50 to 75 s by itself. Nearly half of that is each target's name, in the move to the sections. Dropping a page's repeated links would gain only on our own graph, and fingerprints in bits would gain a twentieth.
2. **The sections drift from the partitions,** by up to 2% of the graph on 32 machines, so on 100 most edges cross one trunk. Sections are cut by edges alone, and partitions by vertices too. Cutting them alike would change the ids, which a checkpoint needs again.
3. **A gateway's two hops take sockets,** and with `--tls always` they are encrypted. That is about a tenth of the renumbering's processor time.
4. **A worker's 21 homes vote in 16 turns,** so each turn lasts as long as two homes do.
