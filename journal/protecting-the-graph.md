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
Its weak point is the 4 GB that each machine sends. That is 5.8 bytes an edge, or a third of what the renumbering sends, and step 3 of the plan takes it off the critical path.

The fragments are a cache, as spools are. If too few are left or they are damaged, the graph is renumbered again, so no fault in them can cost a right answer.

## What is built

Paths are under `crates/`. This covers every graph that was renumbered, by communities or by regions, or has string ids, with or without a subgraph. It leaves out `prepare`, `wcc` and `--checkpoint-every 0`.

- **Coding** (`executor/src/fragments/`). Before each plan, unless the store has the whole graph, holders tell owners which fragments they have. An owner codes the partitions that have too few, and sends one fragment to each other machine over the mesh.
  The code and the stripes are the checkpoints'. The fragment for the owner's own machine is not sent, so two machines keep one copy, three keep two, four keep 1.5 and a hundred 1.32.
- **Decoding** (`executor/src/load/protection.rs`). A build first has all holders send the fragments of the missing partitions to their new owners. What does not come back is built from the input as before.
  A fragment's label has a hash of the survey and a checksum of the whole partition, so nothing is decoded from a mixture.
- **Giving way** (`load/read/evictor.rs`, `scratch.rs`). Fragments take no memory, leave the same margin on the disk as spools, and are evicted after those. They go with the spools once the store has the graph and a checkpoint.
- **Wrong partitions.** Fragments of a partition that fails its digest would bring it back for ever. So a member that has forgotten its graph decodes nothing until it has built, and holders drop the fragments of whatever is built. No test reaches this rule.

**Why not the workers' files.** Those would outlast an executor and know of zones, but need new kinds of files in the protocol, the keeper, the leader's census and the simulator. The mesh needed none of that: the state machine's tasks are unchanged, and fragments are not in the inventories, where 1.3 million entries would have gone to every member.

**Why not code again after each loss.** That would send the whole graph, which is the very cost to avoid. A partition is coded again once it survives less than half as many lost machines as a fresh coding would.
So any single loss is always survived, but after a first one, up to eight machines survive only one more at a time. Every second loss then codes the whole graph again. A hundred machines do so after 13.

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

That tester's 87 jobs under faults, of which 54 decoded partitions, all gave the rows of a run without faults. By reading, the tester saw that `Warden::start` drops the fragments when the store is full, though scratch has room.

## What is left, in order

1. **Run the hashed job on 100 machines** with the frozen one. Nothing here has run on separate machines, or on more than seven workers with a fault. The time of coding shows under `phases.build`, and that of decoding under `phases.read_saved`.
   A shard has only 32 KiB with 64 machines or more, and each is a frame, a `statvfs` and a write. A holder gets 15,000 of them.
2. **Repair in proportion** (`fragments/mod.rs`, `holders.rs`). `count_fragments` should also report indices. The owner then encodes under the old label, and sends only the lost indices to machines that have none.
   Without a new machine it needs a narrower code, which should wait for step 3. This restores the full guarantee after a loss.
3. **Send in the background, and let the workers keep the fragments** (`protocol/src/kept.rs`, `checkpoint/src/{keeper,census}.rs`, `control/src/job/durability/{catalogue,protection}.rs`, `executor/src/save/write.rs`, `sim`).
   The executor would hand its partitions to its worker as a segment that lasts until the graph is saved. That survives the loss of all executors and of a zone, and would replace `executor/src/fragments/`. The first supersteps must then wait for it, or be unprotected.
   If step 1 meets the aims, a cheaper way to zones is to add them to `AttemptPlan`, and to use them in `holders.rs`.
4. **Evict spools for fragments** (`fragments/held.rs`, `load/read/spool.rs`). Today a disk that is full of spools holds no fragments, although those are worth more. If the room ends in the middle of a round, each attempt codes again in vain.
5. **Use the fragments and the store together** (`recovery/src/attempt/acquire.rs`, `costs.rs`). A graph that is wholly saved is read from the store, or rebuilt if that seems quicker, by a price that does not know of fragments.
   After `has_failed_to_rebuild` they are never used again. The simulator does not model them.
6. **Subgraphs under the input's own ids** (`Loader::protection`). Their rebuild reads the tables of `--within` and `--without` again, but sieves only the lost splits. Coding would add 21 s to a job of 150, so it should depend on the tables' size.
   `--distinct` with `Merging::BeforeShuffle` sends every edge again, and should always be protected. The condition must come from the survey, since a new member has not opened the input. `wcc` on strings needs its vertex partitions coded.
7. **A loss during the renumbering keeps its finished steps** (`load/renumber/communities/`). A quarter of the stage may be repeated, so it needs three marks, each coded as a partition is, under a label for the step and the home:
   the final labels by name, at 11 bytes a page or 47 GB, after `propagation::run`; the moved sections, at about 9 bytes a link, after `moving::run`; and the numbered sections after `owners::settle`.
   The answers to `Queries` travel by position, so the lost splits must ask again by name. Steps before the sweeps took 68 s of 246 and the two large ones after them 102, so begin with the numbered sections and the labels.
8. **A worker that joins never begins it again** (`control/src/job/moves/loading.rs`). `Restart::examine` can refuse once `attempt.phases().regions` is above zero. A few survivors would then renumber alone while their replacements wait, so this is better done after step 7.
