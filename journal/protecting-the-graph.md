# Protecting a graph that took long to make

**The problem.** With hashed ids, one machine of 100 froze 73 s after the load. The store did not have the graph yet, so all 792 survivors began to renumber it again, for a hundredth of it.
That had taken 275 s with its shuffle, and the job was stopped after 164 s of recovery. String ids are sorted again in the same way. The aims are a recovery of 20 s, and at most 1.1 times the time without faults.

## The designs

These are estimates from that run: 4.31 billion pages and 68.7 billion links on 800 workers, in 12,800 partitions of 23 MB, or 300 GB. The store takes 3.5 GB/s.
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
Its weak point is the 4 GB that each machine sends. That is 5.8 bytes an edge, or a third of what the renumbering sends, and sending in the background would take it off the critical path.

The fragments are a cache, as spools are. If too few are left or they are damaged, the graph is renumbered again, so no fault in them can cost a right answer.

## What is built

Paths are under `crates/`. This covers every graph that was renumbered, by communities or by regions, or has string ids, with or without a subgraph. It leaves out `prepare`, `wcc` and `--checkpoint-every 0`.

- **Coding** (`executor/src/fragments/`). Before each plan, unless the store has the whole graph, holders tell owners which fragments they have. An owner codes the partitions that have too few, and sends one fragment to each other machine over the mesh.
  The code and the stripes are the checkpoints'. The fragment for the owner's own machine is not sent, so two machines keep one copy, three keep two, four keep 1.5 and a hundred 1.32.
- **Decoding** (`executor/src/load/protection.rs`). Before a build, and [before the store is read](bugs/a-busy-store-comes-before-the-fragments.md), all holders send the fragments of the missing partitions to their new owners. What does not come back is read or built as before.
  A fragment's label has a hash of the survey and a checksum of the whole partition, so nothing is decoded from a mixture.
- **Giving way** (`load/read/evictor.rs`, `scratch.rs`). Fragments take no memory, and leave the same margin on the disk as spools. Spools are evicted for them, and before them. Only those of a small graph go once the store has it and a checkpoint.
- **Wrong partitions.** Fragments of a partition that fails its digest would bring it back for ever. So a member that has forgotten its graph decodes nothing until it has built, and holders drop the fragments of whatever is built. A test reaches the first half of this rule.
- **Before the graph is built,** the search for communities [keeps its own steps](a-loss-while-renumbering.md).

**Why not the workers' files.** Those would outlast an executor and know of zones, but need new kinds of files in the protocol, the keeper, the leader's census and the simulator. The mesh needed none of that: the state machine's tasks are unchanged, and fragments are not in the inventories, where 1.3 million entries would have gone to every member.

**Repair in proportion** (`fragments/holders.rs`). The job waits for a repair, so a partition gets none while it survives at least half as many lost machines as a fresh coding would. Any single loss is thus survived, but after a first one, up to eight machines survive only one more at a time.
At first the partition was then coded afresh, so every second loss sent the whole graph. Now its owner encodes it under the old label, and sends only as many lost fragments as restore that half.

The plan had been that this needs a new machine or a narrower code. It needs neither, since a machine may hold several fragments: what counts is how many are left without the owner's machine and the fullest others.
Restoring the full guarantee at once was rejected. With one spare, it would send that machine a fragment of every partition, which takes as long as coding everything on all links.

| Six machines are lost one by one | First coding | First loss | Second | Third |
|---|--:|--:|--:|--:|
| Graphs' worth of bytes sent, coding afresh (computed) | 1.25 | 0 | 1.5 | 0 |
| With repairs (counted in a test) | 1.25 | 0 | 0.25 | 0.5 |

**The coding is bound by the links.** On eight separate machines with 5.6 billion links, the build and the coding took 12.4 s together while a machine sent 268 MB/s, and the cores were 44% idle.
The suspects had been the small shards, each with a frame, a `statvfs` and a write. But a worker spent only 0.27 s in writes and 0.47 in copies, and `statvfs` did not show in the profile. The 15,000 shards of a holder among 800 should cost half a second.
In the census a holder sends 99 frames of 16 names, and a first load has none. So none of that was changed. On 32 machines the two took 43 s, because all waited for one machine whose host took half of its time.

**So fewer bytes are sent** (`graph/src/layout/compact_block.rs`). The targets of the rows travel in the coding of Elias and Fano, and the senders as differences of one or two bytes. No stored format changes.

| Form | Share of the saved size | Speed |
|---|--:|---|
| Compact, on 67 million links with ids of 22 bits | 74% | Coding it all took 0.2 s on 16 workers and 8 cores |
| The same with ids of 33 bits, estimated | 65% | That would make 14 s of the 21 on 100 machines |
| The saved form under `zstd -1`, on a prepared file | 80% | 300 MB/s, and a new dependency |
| Under `zstd --fast=1` | 86% | 950 MB/s |

On the eight machines, the compact form was 19.2 GB of fragments, and their coding took 11.0 s of a job of 182. **That was no quicker than before,** since a machine now sent only about 220 MB/s, with half of the cores idle.
Each version ran once, an hour apart, so the hosts may explain it. A machine that froze at superstep 25 cost 10.2 s, of which decoding took 2.9 where the store had taken 5.7.

**What it cost on one host.** Eight workers ranked 33 million links with hashed ids in fetch order, in a test build, taking turns with `--checkpoint-every 0`, which codes nothing. The host's load was 150 to 250 on 32 cores, so only the proportions say anything.
The graph has 123 MB. Its coding is lost in the noise of the build, and the two together took under a tenth of the renumbering. The peaks also include the checkpoints and the graph's upload.

| Three turns | Renumbering, s | Build and coding, s | Largest worker, MiB |
|---|--:|--:|--:|
| Without protection | 29.0, 26.8, 6.9 | 1.82, 2.31, 0.40 | 135, 136, 136 |
| With it | 22.0, 5.7, 5.1 | 1.96, 0.46, 0.37 | 153, 148, 146 |

The coder's tables take 8 MiB for good, once a partition has 1 MiB and the job has four machines or workers. An executor that decodes a lost checkpoint has them too.

**What it costs on slow links.** The job waits for the coding, also when a loss or a move codes again. A tester of recovery ran 160 MB of strings on two or three workers, once each, on a loaded host.

| | 0.3.0, s | With protection, s |
|---|--:|--:|
| To the first checkpoint, at 100 Mbit/s | 5 to 6 | 13 to 14 |
| The same at 40 Mbit/s | 13 | 30 |
| Recovery from a kill, with two workers at 40 Mbit/s | 18 | 35 |
| A move that codes again, at 100 Mbit/s | 10 to 14 | 19 to 21 |

That tester's 87 jobs under faults, of which 54 decoded partitions, all gave the rows of a run without faults. These two tables are from before the compact form and the repairs.

## What is left, in order

1. **Trace the leader's wait of 11 s** in [the run on 100 machines](less-for-each-worker.md#hashed-ids), whose frozen machine cost 19 s. Rank 0 logs the bytes and the seconds of the coding, which also show under `phases.build`. Those of decoding show under `phases.read_saved`.
2. **Send in the background, and let the workers keep the fragments** (`protocol/src/kept.rs`, `checkpoint/src/{keeper,census}.rs`, `control/src/job/durability/{catalogue,protection}.rs`, `executor/src/save/write.rs`, `sim`).
   The executor would hand its partitions to its worker as a segment. That survives the loss of all executors and of a zone, and would replace `executor/src/fragments/`. The job would no longer wait for its slowest holder, but its first supersteps would be unprotected.
   A cheaper way to zones is to add them to `AttemptPlan`, and to use them in `holders.rs`.
3. **Price the fragments** (`recovery/src/costs.rs`, `attempt/uploads.rs`). A renumbered graph is still uploaded at once, beside the first checkpoints, although its fragments make that less urgent.
   After `has_failed_to_rebuild` they are never used again. The simulator does not model them.
4. **Subgraphs under the input's own ids** (`Loader::protection`). Their rebuild reads the tables of `--within` and `--without` again, but sieves only the lost splits. Coding would add 14 s to a job of 150, so it should depend on the tables' size.
   `--distinct` with `Merging::BeforeShuffle` sends every edge again, and should always be protected. The condition must come from the survey, since a new member has not opened the input. `wcc` on strings needs its vertex partitions coded.
5. **The rest of the load,** which [its own page](a-loss-while-renumbering.md#what-is-left) lists.
