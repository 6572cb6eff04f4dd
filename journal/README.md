# The design journal

Each page gives a problem, the options, what was measured, and what failed. Its figures are those of the day, often from
a busy machine; the current ones are in [docs/](../docs/performance.md). These are the decisions.
[The bugs](bugs/README.md) have an index of their own, and one page says [what their fixes cost](cost-of-the-fixes.md).
[One page](where-the-time-goes.md) shows where the time goes on 800 workers. The fleet has [its own page](fleet.md), as do [16 machines](sixteen-machines.md) and [three versions on one](three-versions.md). [The figures of earlier versions](earlier-figures.md) are kept, and so are their runs: on [one machine](runs-on-one-machine.md), on [separate machines](runs-on-separate-machines.md), and [under faults](runs-under-faults.md).

The testers, readers and reviewers whom these pages and the audit mention were language models.

## Twelve decisions that explain the design

1. [The store decides.](log-and-leadership.md) A numbered, create-only log orders every decision, so no promise rests on a clock or a lease.
2. [Control is pure state machines,](state-machines.md) so [a seeded simulator](simulator.md) runs the code that ships.
3. [Partitions are ranges of ids, and hubs are split,](placement.md) which keeps a crawl's locality and evens out its skew.
4. [The exchange is planned once,](edge-layout.md) and a superstep then ships bare values.
5. [The barrier travels with the data,](exchange.md) and no coordinator is on a superstep's path.
6. [A machine's workers combine their values](machines.md) before those cross the network, [by row and column](relays.md).
7. [Edges lie on a tape of pages,](tape.md) so one edge loop serves memory and disk.
8. [The graph is saved once and the state often,](recovery.md) and loading and recovery are one mechanism.
9. [Checkpoints are coded over other machines,](kept-files.md) and the store is the last resort.
10. [An output is published by create-only copies,](output-commit.md) so a worker that wakes late can change nothing.
11. [Each job runs in a child process,](executor-process.md) so a user's program cannot take a worker down.
12. [A Python function is compiled](python-programs.md) into the same engine that runs the built-in programs.

## Input and output

- [parsing](parsing.md): One strict parser defines the text format, and vector parsers either take a line or pass it on to that one.
- [parquet-encodings](parquet-encodings.md): The library finds and decompresses Parquet's pages, and our own decoders write their values straight into batches.
- [one-reading](one-reading.md): The listing decides how a table is read, and an input with two readings is refused where it was guessed at.
- [columns](columns.md): Names choose the columns, and a table that could be read in two ways is refused with the option to pass.
- [waiting-loops](waiting-loops.md): Each loop that waits or retries in `node`, `executor` and `store`, and what bounds it.
- [webgraph](webgraph.md): Workers read ranges of a BVGraph through the `webgraph` crate's traits, from marks that the listing holds.
- [recognising-input](recognising-input.md): A file's first bytes decide its format, and a folder whose files are not one graph is refused, tables with a log among them.
- [string-ids](string-ids.md): A string's number is its place in byte order, not a hash, so none collide and a site stays together.
- [signed-ids](signed-ids.md): The engine holds ids modulo 2^64, and the survey decides their type from what all readers have met.
- [loading](loading.md): Dense ids are numbered through a bitmap, and loading keeps the system's allocator, with pages of 4 MiB.
- [fresh-pages](fresh-pages.md): Large arrays come from one pool of pages, which readers touch while they wait for the store.
- [loading-at-width](loading-at-width.md): On 800 workers the load waited for links, one slow reader, rounds and page faults. A shuffle in waves outlasts a loss.
- [loading-pipeline](loading-pipeline.md): Each edge is coded once, while the input is read, so a sorted input is hardly shuffled. Building still waits for the cuts.
- [unordered-input](unordered-input.md): Edges are sorted by source in large batches, and cross the network as gaps and distances.
- [planning](planning.md): Lists of slots are coded as Elias-Fano.
- [planning-at-width](planning-at-width.md): A plan has three rounds and one loop that divides its lanes, and overlaps the build after a loss too.
- [prepared-graphs](prepared-graphs.md): A prepared graph is the partitions as they are, and a plain copy of the edges for jobs that need another layout.
- [output-format](output-format.md): Parts are Parquet with delta-coded ids, and no compression.
- [late-copies](late-copies.md): A copy into an output is an upload that can be recalled, or keeps the next job out until it is answered.
- [hedged-requests](hedged-requests.md): A late request to a bucket is sent again, unless its duplicate could do harm. Expired credentials and throttling only make a job wait.
- [bucket-io](bucket-io.md): A thread reads four runs of splits at once in aligned blocks, nothing saved is compressed, and a busy store is asked again for one request only.

## Supersteps

- [placement](placement.md): Partitions are ranges of ids, an edge lies with its source unless that is a hub, and the sender combines.
- [edge-layout](edge-layout.md): Edges are rows of 16-bit senders, and slots are planned once an attempt, so a superstep ships bare values.
- [compression](compression.md): A slot's value travels as its change, and is rounded if the program declares an error.
- [shared-memory](shared-memory.md): Within a machine, values lie in shared memory and only tickets take the link, so failures need nothing new.
- [sinks](sinks.md): Vertices without out-edges, and the edges to them, are skipped until the last two supersteps.
- [teleport](teleport.md): Small sums get an absolute error that counts once in the bound, and each value has its own length.
- [superstep-roofline](superstep-roofline.md): What bounds each phase of the main job, and what tuning the supersteps gained.
- [cheaper-supersteps](cheaper-supersteps.md): What a relay's batches, the coder and the per-vertex loop cost at full size, and what is left.
- [own-stripes-at-the-barrier](own-stripes-at-the-barrier.md): A worker folds the edges to its own vertices while it waits, so a late one holds the others up less.
- [propagation-blocking](propagation-blocking.md): The totals of sparse rows go through bins, in waves of bounded memory, and dense rows are folded directly.
- [exchange](exchange.md): The barrier travels with the data, with no coordinator and no network thread.
- [relays](relays.md): Above 64 workers, frames go by row and column, and relays combine them again.
- [links](links.md): A link numbers its bytes and outlives its TCP connections, and the receiver grants what is in flight. QUIC was tried and not kept.
- [wide-shuffles](wide-shuffles.md): Wide shuffles waited for buffers of 2 MiB, for a lone trunk's credit and for the slowest machine. Our own TLS records were tried and not kept.
- [trunks](trunks.md): Among many machines each pair shares one link, which makes an empty round eleven times as quick.
- [machines](machines.md): The workers of a machine form a row, so their values are combined before they cross the network.
- [quiet-supersteps](quiet-supersteps.md): A few senders' edges are searched for, until that has cost as much as an index would.
- [memory](memory.md): Each stage is reckoned against `--memory` before it begins, and only messages spill.

## Long graphs

- [settling](settling.md): A second engine lets each thread settle its own vertices within a superstep, up to a limit that all share.
- [regions](regions.md): Ids without locality are renumbered by regions while loading, so partitions remain ranges.
- [larger-than-memory](larger-than-memory.md): Loading needs memory for one partition at a time, and a job is admitted by memory and scratch space together.
- [lean](lean.md): The main job and components on one-core machines whose shares lie on disk.
- [slow-disks](slow-disks.md): A paged superstep reads far ahead, skips sinks, and folds batches as they come in a fixed order.
- [tape](tape.md): Supersteps read tiles of edges from pages, which lie in memory or on scratch, so there is one edge loop.
- [communities](communities.md): A crawl whose ids hide its sites is renumbered by label propagation, for long jobs and in `prepare`.
- [changes](changes.md): Where histories do not fit, PageRank rounded at its senders and sent only the changes. It has the proof, and why that was deleted.
- [sorting-strings](sorting-strings.md): String ids are sorted by words, and each split still numbers its own.
- [hashed-at-scale](hashed-at-scale.md): What a rehearsal of the hashed Lean job found, and why one machine seeks communities less often.
- [move-then-number](move-then-number.md): A crawl's edges move to their communities under their names, and only distinct names ask for ids.
- [labels-by-position](labels-by-position.md): Labels travel by position between lists of fingerprints, which go to scratch if memory is short.
- [components](components.md): `wcc` contracts the graph as it reads it. The earlier vertex program is why programs have requests.
- [predecessors](predecessors.md): Ties are broken so that no order of delivery shows, and large answers are checked by conditions.

## Programs

- [program-trait](program-trait.md): Combiners and aggregators are types with an identity, and every worker runs the master step for itself.
- [seeds](seeds.md): Seeds, targets and initial values are tables that are joined with the vertices, by number or by string.
- [subgraphs](subgraphs.md): Vertices are left out as each split is read, and repeated edges as a partition is built.
- [searches](searches.md): A search stops where its output ends, and each source of a table is a round of one job.
- [many-routes](many-routes.md): Workers that can hold the graph divide the sources, and keep it for the next query.
- [arrays](arrays.md): Long records are copied on write, and compiled arrays lie on the stack unless they may get a second name.
- [addressed-messages](addressed-messages.md): Messages to single vertices are sorted by counting, and wait encoded.
- [gathering](gathering.md): Without a combiner, a message to all neighbours crosses once for each worker, and is gathered along in-edges.
- [triangles](triangles.md): The engine counts triangles in place where memory allows, and fetches a list once for each worker.
- [every-program](every-program.md): The programs' gains hold on separate workers and at four times the size, and so do the misses.
- [thin-frontiers](thin-frontiers.md): A worker runs a thin frontier to a fixed point between barriers; buckets for `sssp` did not pay.
- [in-edges](in-edges.md): Messages go against the edges of the one layout, by way of mirrors; `scc`, `kcore` and `triangles`.
- [properties](properties.md): Columns of the input lie in pages beside the layout, and each attempt reads them again.
- [changing-the-graph](changing-the-graph.md): Why a changed graph is state, and is kept in the checkpoints.
- [programs-as-a-user](programs-as-a-user.md): Each aim of the model and the built-in programs, as seen to hold or as missed.
- [louvain](louvain.md): Views of neighbours, the schedule of moves, and the comparison with NetworKit.
- [convergence](convergence.md): PageRank makes as many updates as its damping can need, and fails if they do not reach the tolerance.
- [built-in-programs](built-in-programs.md): `lcc` keeps its lists in messages, which can spill, and each kind of PageRank is a type of its own.
- [executor-process](executor-process.md): Each job runs in a child process, which is handed its peers' sockets.
- [shipping-programs](shipping-programs.md): The executor joins the attempt first, then fetches a user's binary from the store and becomes it.
- [interpreter](interpreter.md): What cannot be compiled runs in batches, in a Python process for each thread, and not in an embedded Python.
- [python-programs](python-programs.md): A Python function is compiled, with numba's types and our own checked operations, not run in batches.
- [kept-objects](kept-objects.md): An interpreted program keeps its own objects as pickles, and an annotation shapes only the output.
- [shipping-python](shipping-python.md): A user's own modules travel by value, and workers must have the submitter's packages and settings.
- [real-string-ids](real-string-ids.md): An interpreted program has the real strings, and a compiled one runs on them only if it cannot tell.
- [python-package](python-package.md): The package is plain Python that drives the command, not an extension module.
- [wheel](wheel.md): Zig links the wheel against an old glibc, and its LLD links Python programs, so users need no compiler.
- [networkx](networkx.md): The backend converts no graph ahead of a call, and declines what Lockstep would answer differently.
- [spark](spark.md): Spark writes and reads a DataFrame as Parquet, but only where its executors are sure to see the folder.
- [pipelines](pipelines.md): What held when retries, priorities, tables and launchers were tried from the manual.
- [manual](manual.md): The manual keeps what a user acts on, and exact rules, lists of tests and old runs lie elsewhere.
- [python-inputs](python-inputs.md): A Python object is read only if it has one meaning, and compiled and uncompiled runs share one order of messages and edges.

## Failures and control

- [recovery](recovery.md): The graph is saved once and the state often, and loading and recovery are one mechanism.
- [replicas](replicas.md): Members copy each checkpoint to holders on other machines and agree among themselves where to resume, and the store is the last resort.
- [incremental-checkpoints](incremental-checkpoints.md): A snapshot is compressed blocks that are named by their hashes, and a holder is sent only those that have changed.
- [light-checkpoints](light-checkpoints.md): A snapshot has no inbox if the engine finds that the messages follow from the values, and programs declare nothing.
- [fragment-connections](fragment-connections.md): A few threads serve all fragments. A wide code keeps up to 128 connections from one checkpoint to the next.
- [checkpoint-roofline](checkpoint-roofline.md): A checkpoint cost the worker more than a superstep, in fresh pages, small writes, handshakes and new inodes. The budget now counts protection.
- [checkpoints-at-width](checkpoints-at-width.md): What grows badly with a code over 100 machines, and with 65,000 partitions.
- [recovery-in-proportion](recovery-in-proportion.md): Where a recovery's seconds go. A loss while writing needs no edges, and plans are made cheaper rather than kept.
- [after-a-loss](after-a-loss.md): A new attempt keeps the last one's pages, a rebuild skips most of the spools, and an attempt that only writes plans no slots.
- [guests](guests.md): After a loss the survivors keep their tapes and their connections, and the lost partitions get a small tape of their own.
- [moves-as-guests](moves-as-guests.md): A member sheds partitions from its tape, owners merge new runs with those that stay, and the graph is no longer copied to peers.
- [confined-recovery](confined-recovery.md): Replaying only the lost partitions from local logs was faster on PageRank, but replicas serve every program, so we keep those.
- [replay](replay.md): Survivors log their vertices' messages in memory, and a fingerprint at each barrier decides whether a replay stands.
- [cheaper-replay](cheaper-replay.md): The log keeps rounded differences, and a recovery no longer evicts it to plan.
- [log-at-the-barrier](log-at-the-barrier.md): A worker writes its log while it waits for the others, and keeps none for sums that could not be replayed.
- [recovery-on-32-machines](recovery-on-32-machines.md): Half of a recovery was a read that shared its links with a repair, which one spare fragment makes needless.
- [checkpoint-interval](checkpoint-interval.md): The interval follows Young's rule from the measured cost, and shortens when failures outrun it.
- [checkpoints-outlive-processes](checkpoints-outlive-processes.md): Checkpoints are files that workers keep, which replaces donors, reserves and salvage. It lists the steps that are left.
- [scheduler](scheduler.md): One function serves jobs by priority, and backfills by preemption. A machine is lost in one attempt.
- [blame](blame.md): One rule decides whether a trouble is the worker's or the job's.
- [evictions-that-were-examined](evictions-that-were-examined.md): Some reports about evictions and scheduling led to no change.
- [cheap-protection](cheap-protection.md): Rounded checkpoints, spaced by their true cost, and no saved graph in a short job; the code against copies and the store.
- [kept-files](kept-files.md): A worker keeps checksummed pages, and sends Reed-Solomon fragments to other machines in fixed buffers.
- [store-writers](store-writers.md): The bound on writers climbs towards the number that fills the store.
- [protection-first](protection-first.md): Why the peers' checkpoint fell behind on 800 workers, and how uploads now give way to it.
- [table-of-health](table-of-health.md): One table says what is done about each fault of a member; no verdict changed, and no lines were saved.
- [slowness](slowness.md): A machine is as slow as the others have waited for it, for each unit of its work.
- [shares](shares.md): A slow machine gets a smaller share, down to none, from what the load and the supersteps show.
- [a-move-must-pay](a-move-must-pay.md): Where a move's time goes, and why one is made only once the job has lost as much.
- [stragglers](stragglers.md): How a slow worker is told from a busy one, and why it was at first only evicted.
- [moving-partitions](moving-partitions.md): A move is an attempt that begins at a checkpoint on the peers, and is made when it pays.
- [slow-links](slow-links.md): A machine with a slow or lossy link is found by its peers' time in transit, and evictions that do not help become rarer.
- [noticing-failures](noticing-failures.md): A member that neither the coordinator nor any peer hears is given up in a second, and that time adapts to the silences seen.
- [handover](handover.md): When SIGTERM takes more workers than a job can spare, it orders a checkpoint, and the job waits for it no longer than a rollback would cost.
- [log-and-leadership](log-and-leadership.md): Safety rests on a create-only log alone, with no lease; beacons only decide when to take over.
- [second-copy-of-the-log](second-copy-of-the-log.md): Each entry has two files, and the leader scrubs and repairs all of them.
- [backups-that-prove-themselves](backups-that-prove-themselves.md): A backup reads its copy as a coordinator would, and marks it as a copy.
- [checks-of-the-edges](checks-of-the-edges.md): Each plan compares the edges that were read with those that were built, and each restore a digest of them.
- [protecting-the-graph](protecting-the-graph.md): A graph that took long to make is coded over the peers, as a checkpoint is.
- [a-loss-while-renumbering](a-loss-while-renumbering.md): The labels are kept in fragments, and survivors keep their links and sections, so the search for communities goes on.
- [store-identity](store-identity.md): A store lists its URLs, and a copy is refused until it is adopted, which holds its open jobs.
- [retries](retries.md): A retry is a new job that takes the id of one that has failed, with a key and a folder of its own.
- [migrations](migrations.md): An old store is converted by appending one object to its log, and real builds of each release wrote the fixtures.
- [format-5](format-5.md): The next format of the log only adds.
- [ledger-snapshot](ledger-snapshot.md): A coordinator skips the entries of expired jobs, and finds such a job again by an index.
- [a-small-coordinator](a-small-coordinator.md): The remarks of ended jobs stay in the log, and an old open job keeps no other in memory.
- [log-integrity](log-integrity.md): The log is a versioned hash chain in CBOR, which coordinators scrub and which clients read when nobody answers.
- [places](places.md): Lockstep's own files are named by their paths in the store, and no path that a user gave is translated.
- [pinned-input](pinned-input.md): The submitter lists the input once, and one check without memory refuses a path whose listed disk is missing.
- [earlier-jobs](earlier-jobs.md): The coordinator compares a finished job's files with fingerprints in the log before any command reports success.
- [output-commit](output-commit.md): The output is published only by create-only copies from staging, which is deleted before the job ends.
- [finishing](finishing.md): On S3 a part is published by completing its upload, except the first, and the final checkpoint stays.
- [output-token](output-token.md): The submitter's token identifies the output's disk in every call, and a job whose marker exists is done.
- [output-names](output-names.md): A job claims its folder's real name, and the commit is safe even if two jobs hold one folder.
- [readers-and-the-marker](readers-and-the-marker.md): Once the marker may have been tried no part changes, and a copied output is judged by its checksums.
- [blocked-outputs](blocked-outputs.md): Parts are written beside the last checkpoint, and a job that cannot write them gives up its workers.
- [commit-requests](commit-requests.md): The staging has one folder for each try, and each part is published once.
- [the-ending-in-sequence](the-ending-in-sequence.md): The input's pages are checked at once, and a lost attempt's uploads are freed before the commit.
- [output-settlement](output-settlement.md): Every ending of a job drives its output to the state that this end demands.
- [own-files](own-files.md): The cluster deletes files by the names that it writes, and never a folder of its store whole.
- [store](store.md): Folders use `std::fs` and buckets `object_store`, behind the same two atomic calls.
- [state-machines](state-machines.md): The coordinator, the worker and the executor's side of recovery are pure state machines, and a leader's step recomputes everything.
- [control-at-scale](control-at-scale.md): A member is told only its own part, and reports, searches and probes slow down as the cluster grows.
- [control-connections](control-connections.md): A worker replaces a connection that stalls or closes, and a probe of its port shows whether it is dead.
- [waits-in-control](waits-in-control.md): Each loop that waits in the control plane or the client has a bound, or shows the outage that it waits for.
- [saving-and-supersteps](saving-and-supersteps.md): Uploads do not yield to supersteps, because that made no superstep quicker.

## Operations

- [authentication](authentication.md): Every connection begins with mutual TLS, on one raw key that is derived from a secret in the store.
- [builds](builds.md): A build is a hash of all shipped source and dependencies, and a job stays with the build of the coordinator that started it.
- [http](http.md): One thread serves HTTP, and callers share paced questions to the coordinator rather than a cache.
- [history](history.md): Times are added up at the barrier and supersteps merge into spans, so a job's history stays small.
- [job-page](job-page.md): The coordinator draws the charts with plotters, and the browser builds the rest from the API.
- [logs](logs.md): A small layer of our own writes flat lines with the job, attempt and superstep, and counts crowds.
- [retention](retention.md): An expired job keeps its id and last status, and ages go by the store's clock.
- [doctor](doctor.md): A checkup is a job with one attempt, and only user-mode time counts as computing.
- [doctor-limits](doctor-limits.md): Three processes keep the doctor's time limit, and a machine is named on its peers' evidence.
- [local-cluster](local-cluster.md): The kernel ends a local cluster with its parent, and a sweeper process removes its files.
- [launchers](launchers.md): Slurm, Ray or Kubernetes places and restarts the processes, each through a thin wrapper.

## Testing

- [generate-and-verify](generate-and-verify.md): A generated vertex's edges depend only on the seed and its id, and the reference is plain code.
- [generated-input](generated-input.md): Huge graphs are joined copies of a small one, so their ranks follow from the original's.
- [simulator](simulator.md): The code that ships for control and recovery runs among simulated clocks, links and stores, and replays from a seed.
- [testing-links](testing-links.md): The simulator runs the shipped link, and it and the fault tests catch a planted replay and a planted gap.
- [fault-campaign](fault-campaign.md): Real clusters are dealt random faults, and a program checks what their clients saw.
- [harnesses](harnesses.md): Clusters are tested in the simulator, on one rig of real processes, and by the audit.
- [storage-faults](storage-faults.md): Faults of storage come from a proxy or a preloaded library, so the product has no seam for tests.
- [faults-on-machines](faults-on-machines.md): Clients are recorded first and judged later, and a fault that missed its job fails the check.
- [checking-0.2](checking-0.2.md): An outside check found no wrong answer, and left five planted bugs uncaught.
- [audit](audit.md): Whole clusters fail in network namespaces with slow links, and one checker judges the clients' record alone.
- [fuzzing](fuzzing.md): The decoders are fuzzed behind their checksums, from seeds that the real encoders make.
- [test-time](test-time.md): To pass in 15 minutes on two cores, less generic code is compiled, and the heavy tests run apart.
- [races-in-tests](races-in-tests.md): Making the tests look late finds races that repeating them does not.
- [structure](structure.md): Folders follow the way of an edge and of a crash, with one subject to a file and one word to an idea.
- [renaming](renaming.md): The code took the field's words in one scripted step, and a lint keeps cycles of imports out.
- [cold-reading](cold-reading.md): What a newcomer could not explain in five core files, with names and comments that would help.

## Measuring

- [less-for-each-worker](less-for-each-worker.md): What the work on speed after 0.3.0 gained on 8 and on 100 machines, and what stands in the way.
- [baseline](baseline.md): Later versions are timed in turn with `d119af3`, through the public commands alone.
- [one-machine-after-the-fixes](one-machine-after-the-fixes.md): Beside `923f5424`, the main job is as fast without faults, and takes 0.93 of the time with three losses.
- [profile](profile.md): Later work had cost the main job no time in the clear, so only loading and shutting down were made quicker. A second profile led to prefetching while loading.
- [peers](peers.md): Each other engine runs its own algorithm, in the fastest ordinary set-up that we found.
- [benchmarks-on-machines](benchmarks-on-machines.md): The store is SeaweedFS on many machines, and each victim deals its own fault.
- [bad-network-benchmark](bad-network-benchmark.md): Each worker has a network namespace, and a lossy link drops whole bursts, which is the harder loss.
- [verifying-in-shares](verifying-in-shares.md): A count and a sum of hashes show that the shares of an output hold every vertex once.
