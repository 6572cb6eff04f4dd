# Protecting a graph that took long to make

**The problem.** With hashed ids, one machine of 100 froze 73 s after the load. The store did not have the graph yet, so all 792 survivors began to renumber it again, for a hundredth of it.
That had taken 275 s with its shuffle, and the job was stopped after 164 s of recovery. String ids are sorted again in the same way. The aims are a recovery of 20 s, and at most 1.1 times the time without faults.

## The designs

Nothing below was run at full size. These are estimates from that run: 4.31 billion pages and 68.7 billion links on 800 workers, in 12,800 partitions of 23 MB, or 300 GB. The store takes 3.5 GB/s.
A machine has received 190 MB/s, but sent only 44 to 60 in that load. The job would have taken about 400 s. The checkpoints' code for 100 machines has 75 data and 25 parity fragments.

| | A. Coded partitions | B. Coded numbering | C. Wait for the store | D. One copy on a peer |
|---|--:|--:|--:|--:|
| Sent to protect, in all | 396 GB | 46 GB | 300 GB | 300 GB |
| That takes, at 190 MB/s a machine | 21 s | 2.4 s | 86 s | 16 s |
| The job without faults, if it waits for that | 1.05 | 1.01 | 1.21 | 1.04 |
| The same at 60 MB/s | 1.17 | 1.02 | 1.21 | 1.13 |
| Scratch on a machine | 4 GB | 0.5 GB, and 6 GB of spools | None | 3 GB |
| Machines that may be lost together | 25 | 25 | All | 1 |
| **After the loss of one machine** | | | | |
| Read from the input | None | 6 GB, for the lost spools | None | None |
| Read from scratch | 4 GB | 590 GB, which is all spools | None | 3 GB |
| Edges that survivors go through | None | 68 billion | None | None |
| Sent | 4 GB | 43 GB of filters, and about 20 GB of edges and lookups | 3 GB | 3 GB |
| Time until the partitions are back | 1 to 2 s | 25 to 55 s | 1 to 2 s | 1 to 2 s |
| **After the loss of 25** | 75 GB, or 6 s | About a whole shuffle, and a lookup for each edge | 21 s | Renumbered again |

**B is cheap to keep and dear to use.** In fetch order the lost pages' links lie in every split. So each survivor needs a filter of the 43 million lost names, which has 54 MB at 10 bits each, and must replay all of its spools through it.
The renumbering's own passes over the spools took 13 to 37 s each. The 690 million links that pass must then look both ends up in a directory by name, which no partition has: it is 4.3 billion more records to send, or 65 MB more for each worker to keep.
The lost partitions are then shuffled and built. If the spools have been evicted, the whole input is read. So the work is in proportion to the graph, and not to the loss.

**Strings make B worse.** The numbers of a split's strings come from the sort of all strings. B would have to protect the strings too, which for URLs are about as large as the edges, and the lost splits would look each of theirs up.
A subgraph would have to sieve the lost splits again, and `--distinct` find their repeats. A partition already holds its names and its run of the strings, so A, C and D need nothing more for any of these.

**C** misses the aim for a job without faults, and depends on the store. **D** is what release 0.2.1 had. It does not survive the losses that a checkpoint does.

**Coding a machine's partitions against other machines' partitions,** as RAID does, would store only 100 GB of parity. But a rebuild would read 75 partitions for each lost one, and every move would break a stripe.

## The choice

**A.** It alone recovers in proportion to the loss, meets both aims if the links give what they gave to reading, and is one mechanism for communities, regions, strings and subgraphs. A recovery then costs what it does with ordered ids, which was 9 s.
Its weak point is the 4 GB that each machine sends. That is 5.8 bytes an edge, or a third of what the renumbering sends, and step 4 takes it off the critical path.

The fragments are a cache, as spools are. If too few are left or they are damaged, the graph is renumbered again, so no fault in them can cost a right answer.

## The plan

Paths are under `crates/`. None of this is built yet.

1. **Code, keep and decode,** for renumbered graphs and string ids. `checkpoint/src/{coding,placement}.rs` export their code. A new `executor/src/fragments/` sends the fragments over the mesh before the plan, and keeps them on scratch.
   `executor/src/load/mod.rs` tries them before it builds. They give way to pages in `load/read/evictor.rs` and `scratch.rs`, and go once the store has the graph.
2. **Subgraphs and `--distinct`** get the same protection.
3. **Repair** only the lost fragments after a loss.
4. **Send in the background,** and let the workers keep the fragments, so that they outlast executors and know of zones.
5. **A loss during the renumbering** keeps its finished steps, and a worker that joins never begins it again.
