# The bugs

Each page says who found one bug, how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
Most were found in `2fdcd74` or `eff07101`. [What the fixes cost together](../cost-of-the-fixes.md) has a page of its own, and
[the list of promises](../../audit/promises.md) says what the checks from outside have found since.

## Open

- [A compiled list of floats makes floats of its integers](a-compiled-list-of-floats-makes-floats-of-integers.md)
- [One lost worker made all survivors renumber the whole graph again](one-loss-renumbers-the-whole-graph-again.md)
- [An urgent job pauses four jobs where one would do](urgent-job-pauses-four-jobs-for-one.md)
- [Two outputs on a full disk block each other](two-outputs-on-a-full-disk-block-each-other.md)
- [A throttled submitter fails a job on string ids](throttled-submitter-fails-a-job-on-string-ids.md)
- [A small spare rolls a job of routes back again and again](small-spare-rolls-a-job-of-routes-back-again-and-again.md)
- [Slow writes beside an output are given up for ever](slow-writes-beside-an-output-are-given-up-for-ever.md)
- [A slow scratch disk breaks sound workers in a job of pairs](slow-scratch-disk-breaks-sound-workers-in-a-job-of-pairs.md)
- [A search from each source is never replayed](searches-from-each-source-are-never-replayed.md)
- [Routes that copied their graph pause on smaller replacements](routes-that-copied-their-graph-pause-on-smaller-replacements.md)
- [A job on string ids cannot be repeated once its input is gone](repeated-job-on-string-ids-needs-its-input.md)
- [The region in the body of a rejection is not followed](region-in-the-body-of-a-rejection-is-not-followed.md)
- [A refused checkpoint is reported as memory](refused-checkpoint-is-reported-as-memory.md)
- [A `prepare` with little scratch space fails after a loss](prepare-with-little-scratch-fails-after-a-loss.md)
- [An open job on a prepared graph of binary ids cannot be repeated](open-job-on-binary-ids-cannot-be-repeated.md)
- [One small worker fails a job of pairs that the others can hold](one-small-worker-fails-a-job-that-the-others-can-hold.md)
- [One lost reply from Azure fails `generate` and a call with a large table](one-lost-reply-fails-a-large-table-and-generate.md)
- [A graph with one hub pauses at the loss of a nearly empty worker](one-hub-makes-any-loss-pause-the-job.md)
- [Many small files are not in the budget](many-small-files-are-not-in-the-budget.md)
- [Long URLs of one host take a worker past its memory limit](long-urls-of-one-host-pass-the-memory-limit.md)
- [A long chain crawls under the advised memory](long-chain-crawls-under-the-advised-memory.md)
- [A late piece spoils an output under SSE-KMS](late-piece-spoils-an-output-under-sse-kms.md)
- [A late beacon undoes its leader's farewell](late-beacon-undoes-a-leaders-farewell.md)
- [An interpreted job fails on the free workers while those with Python are busy](job-fails-on-the-free-workers-while-fit-ones-are-busy.md)
- [An interpreted program copies `neighbours` at every use](interpreted-neighbours-are-copied-at-every-use.md)
- [An interpreted call gets all of a hub's edges at once](interpreted-call-gets-all-of-a-hubs-edges-at-once.md)
- [An output's first part can outgrow what S3 copies](first-part-outgrows-what-s3-can-copy.md)
- [A cut trunk evicts workers at both of its ends](cut-trunk-evicts-workers-at-both-ends.md)
- [Contracting a large group outgrows the advice](contracting-a-large-group-outgrows-the-advice.md)
- [The advice leaves out the table of pairs](advice-leaves-out-the-table-of-pairs.md)
- [The advice is too low for a graph of mostly isolated vertices](advice-is-too-low-for-mostly-isolated-vertices.md)
- [The advice for a subgraph is refused again and again](advice-for-a-subgraph-is-refused-again-and-again.md)
- [Objects that hold each other in sets are refused](objects-that-hold-each-other-in-sets-are-refused.md)
- [An infinite float beside a string in an aggregator stays text](infinity-beside-a-string-stays-text.md)
- [Reading a package's object failed the job](reading-a-packages-object-failed-the-job.md)
- [A job that lacks only scratch space is refused late in its load](a-lack-of-scratch-space-is-noticed-late.md)
- [Shares can move, and a worker can leave, for a busy host's noise](shares-can-move-for-noise.md)
- [Three gaps in the memory limit](three-gaps-in-the-memory-limit.md)
- A member that takes in only a few kilobytes a second can get a sound worker evicted. This has no page and no test yet.

## Documented limits

- [A coordinator without a note serves an old copy under an unlisted disk](a-coordinator-without-a-note-serves-an-old-copy.md)
- [A lost cluster leaves its claims](a-lost-cluster-leaves-its-claims.md)
- [A change in place to a value's array was lost](a-change-to-a-values-array-was-lost.md)
- [A change to a private attribute or a cached property went unnoticed](a-change-passed-for-a-cache.md)
- [The doctor overrates a slow link if the workers lack cores](the-doctor-overrates-a-link-on-busy-cores.md)
- [A worker that gets no processor time for a failure timeout is taken for lost](a-starved-worker-is-taken-for-lost.md)
- [A sound machine gets a smaller share if the job's messages fill its link from the first moment](a-full-link-passes-for-a-slow-one.md)
- [An upgrade starts a job over, and two kinds of notice cost a rollback](some-planned-departures-cost-work.md)
- [Three bugs of the leader](three-open-bugs-of-the-leader.md)
- [An old copy of the input fails a job on a cluster's only machine](an-old-input-fails-a-job-on-the-only-machine.md)
- [A coordinator on a new machine accepts a replaced secret that a restore has brought back](new-machine-accepts-a-replaced-secret.md)
- [The loss of the log's end went unnoticed if the beacons were lost too](lost-end-of-the-log-without-beacons.md)
- [A leader confirmed a job behind a hole in the log](job-is-confirmed-behind-a-hole.md)
- [A backup passes for a store that was moved before moves were counted](a-move-that-was-not-counted-lets-a-backup-pass.md)
- [A backup from before a move passes for its store](a-backup-from-before-a-move-passes-for-its-store.md)
- [A job that an early release finished after a backup fails or is cancelled in that backup](finished-job-of-an-early-release-has-no-receipt.md)
- [A lost reply from S3 leaves an incomplete upload](a-lost-reply-leaves-an-incomplete-upload.md)
- [An incomplete input gives a finished job](incomplete-input-gives-a-done-job.md)
- [Damage to a file without checksums gives another graph](damage-without-a-checksum-gives-another-graph.md)
- [A header of numbers, an index or a narrow matrix is read as edges](input-with-a-second-reading-is-another-graph.md)
- [A reader that renames `_SUCCESS` between two looks of the leader can fail the job](reader-that-acts-between-two-looks-loses-the-answer.md)
- [A reader that empties a bucket's folder at the marker can get the answer twice, or fail the job](reader-that-empties-a-bucket-at-the-marker.md)
- [A failed job keeps its `_SUCCESS` while the storage refuses to remove it](failed-job-keeps-a-marker-that-it-may-not-remove.md)
- [A restored store cancels a job whose output has `_SUCCESS`](restored-store-cancels-a-finished-job.md)
- [A job waited for ever if the folder above its output was deleted, or had been made in a bare mount point](deleted-parent-folder-pauses-the-job.md)

## Late recovery

- [Lost partitions were read from a busy store although their fragments were at hand](a-busy-store-comes-before-the-fragments.md)
- [A backup of a bucket could stop Python's job in the copy](a-backup-of-a-bucket-can-stop-pythons-job.md)
- [Publishing could swamp the leader's machine](publishing-can-swamp-the-leaders-machine.md)
- [A lasting partition of most workers never paused the job](a-lasting-partition-of-most-workers-never-pauses.md)
- [A job that paused for an outage never tried its spares](a-paused-job-never-tries-its-spares.md)
- [One pause in a small load passed for slow cores](one-pause-passes-for-slow-cores.md)
- [Runs that had been merged kept their scratch space](merged-runs-keep-their-scratch.md)
- [A silent executor made its machine a suspect](silent-executor-made-its-machine-a-suspect.md)

## Lost data

- [`generate` wrote into a bare mount point](generate-wrote-into-a-bare-mount-point.md)
- [One bad entry of the log stopped the cluster, or spoilt every backup](one-bad-entry-spoils-every-backup.md)
- [A lost index freed the id of a finished job](lost-index-frees-an-id.md)
- [A pause for an urgent job wiped the aggregators' history](a-pause-wipes-the-aggregators-history.md)
- [A launcher can found a second store on a node that lacks the disk](launcher-founds-a-second-store.md)
- [The first row of an output passes for a header](the-first-row-of-an-output-passes-for-a-header.md)
- [A coordinator that starts while its store's disk is away uses the folder under it, unless `/etc/fstab` lists the disk](unlisted-disk-of-a-store-is-not-missed.md)
- [A line of `/etc/fstab` guards nothing if it names its point through a link on an unrelated network mount](fstab-link-on-another-mount-is-overlooked.md)
- [A line of `/etc/fstab` guarded nothing if it named its mount point through a link, or had no options](fstab-line-through-a-link-is-overlooked.md)
- [An unmount while a coordinator started had it found a new store in the bare mount point](unmount-during-a-start-founds-a-store.md)
- [A remount while a job claimed its output could have the job done in the bare mount point](start-names-the-bare-point.md)
- [A job that was submitted on a dead mount could take the bare mount point for its disk](bare-point-lends-a-mount-its-identity.md)
- [A remount of the output's disk during the publication failed a committed job](remount-fails-a-committed-job.md)
- [A new store was founded in a bare mount point if its path was spelt otherwise](store-founded-anew-under-another-name.md)
- [A command that was given a copy of the store acted on the live cluster](command-on-a-copy-reaches-the-live-cluster.md)
- [A staged part that was altered but kept its size was published, and the job was done](altered-part-is-published.md)
- [A leader that was replaced while awake could confirm a submission in the place of its successor's deleted entry](awake-leader-fills-a-hole.md)
- [A coordinator that started while its mount was gone founded a new store in the bare mount point](coordinator-founds-a-store-in-a-bare-mount-point.md)
- [Ctrl-C during a submission cancelled another job that had the same name](ctrl-c-cancels-another-job-of-the-same-name.md)
- [A coordinator on the file server deleted the note of its clients, and one of those then founded a new store](file-server-deletes-the-note-of-its-clients.md)
- [On S3, a job was done without `_SUCCESS` if the server gave its copy up after saying 200](done-without-success.md)
- [A Python that exited while a thread's job ran deleted that job's input](exiting-driver-deletes-a-running-jobs-table.md)
- [A value with a field named `id` made a result that could not be read](field-named-id-makes-the-result-unreadable.md)
- [A job that had lost its staging marked or removed a file of other content, if that had its part's size and time](file-of-a-parts-size-and-time-is-taken-for-it.md)
- [A new cluster deleted old files in its store's folder that were named like a client's](files-older-than-the-cluster-are-swept.md)
- [`generate --share` replaced files that it had not written](generate-share-overwrites-users-files.md)
- [A job on S3 aborted other programs' uploads below its output](job-aborts-other-programs-uploads.md)
- [A job that was submitted while its output's mount was dead or hung was done in the bare mount point](job-submitted-on-a-dead-mount-lands-in-the-bare-point.md)
- [A marker that a bucket finished copying after its commit was retracted stayed on an empty or a damaged output](late-marker-of-a-retracted-commit.md)
- [A copy that was sent twice put `_SUCCESS` over a part of the next job's output](repeated-copy-marks-the-next-jobs-output.md)
- [A `run` whose coordinator had been replaced lost its output to a second job](live-run-loses-its-claim.md)
- [A committed job that had lost only its marker deleted all of its sound parts](lost-marker-retracts-sound-parts.md)
- [A committed job that has lost only its marker deletes all of its parts if one was an upload](lost-marker-retracts-uploaded-parts.md)
- [A coordinator led on the old copy of its store that a missing mount had uncovered](missing-mount-uncovers-an-old-store.md)
- [One submission with a very large `--workers` wrote a log entry that no coordinator could read](one-submission-makes-the-log-unreadable.md)
- [A worker that lacked the output's mount staged its part on its own disk, and the job failed after its commit](part-on-the-wrong-disk-is-committed.md)
- [A part that was replaced in a bucket just after it was written was published, and the job was done](part-replaced-before-its-seal.md)
- [One passing I/O error just before the commit failed a job that had computed everything](passing-error-fails-a-finished-job.md)
- [On Azure, a copy that was still pending counted as published](pending-copy-counts-as-done.md)
- [After a change of leader, a queued job wrote its output into a bare mount point](queued-job-publishes-into-a-bare-mount-point.md)
- [`--report` replaced any file that began with `{`, and any file under `/dev/shm`](report-replaces-a-users-file.md)
- [After the store was restored, the reports of a lost attempt counted in a new one of the same number](restored-store-reuses-an-attempts-number.md)
- [A Python result gave only some of its rows, or those of a later job](result-silently-lacks-rows.md)
- [The retention deleted a result that a Python client still held](retention-deletes-a-live-clients-result.md)
- [A retraction that was held up deleted files that had been put in the output since it began](retraction-removes-a-later-file.md)
- [A retraction removes the equal parts of a job that knows the folder by another name](retraction-removes-an-equal-jobs-parts.md)
- [A write that was tried again never synced the folders that its first try had made](retried-write-leaves-parent-folders-unsynced.md)
- [`run` that was interrupted after the commit reported `cancelled`, and left parts in the output](run-says-cancelled-after-the-commit.md)
- [A staged part that was cut short was published, and the job was done with rows missing](short-part-is-published.md)
- [SIGTERM to a Ray driver cancelled its job and deleted the checkpoints](sigterm-to-a-ray-driver-cancels-the-job.md)
- [A worker of a cancelled job woke, and staged its part inside a later job's finished output](sleeper-writes-into-a-finished-output.md)
- [On S3, one lost reply to a slow completion of an upload failed a committed job](slow-completion-fails-a-committed-job.md)
- [A coordinator founded a new store if the link to its own lay on a mount that was missing](store-founded-anew-behind-a-link-on-a-missing-mount.md)
- [A store that was named through a link on a missing mount was founded anew if the mount point was in use](store-founded-anew-in-a-mount-point-in-use.md)
- [A short remount left a claim in the bare mount point, and the job was done there in a later outage](stray-claim-vouches-for-a-bare-mount-point.md)
- [Anything that was written into a bare mount point let a coordinator found a new store there](stray-entry-hides-a-missing-mount.md)
- [A job whose claim was removed added a part of another format to a later job's finished output](stray-part-lands-after-success.md)
- [On S3, another program's upload was aborted if it lay in a job's output and was named exactly like a part](upload-named-like-a-part-is-aborted.md)
- [A user's file in a job's folder was deleted if the job could have chosen its name](users-file-in-a-jobs-folder-is-deleted.md)
- [A user's file was deleted if it came after the cluster and had a hexadecimal name like a client's](users-later-file-is-swept.md)
- [A file that was out of sight at the instant of its check was removed as the job's own, or was marked as sound](vanished-file-passes-its-check.md)
- [A committed job failed if its output's mount vanished for a moment](vanished-mount-fails-a-committed-job.md)
- [When the store's mount vanished on one machine, what that machine wrote was confirmed and then lost](vanished-mount-loses-confirmed-writes.md)
- [A job that waited to claim its output was done in the bare mount point once that disk was unmounted](waiting-claim-lands-in-a-bare-mount-point.md)
- [`store adopt` accepts a log that is cut short, in silence](adopt-accepts-a-log-that-is-cut-short.md)
- [A job was done in the cluster's bare mount point, while its submitter's folder stayed empty](cluster-writes-where-its-submitter-cannot-see.md)
- [An adopted copy changes the live store through a linked folder](copy-shares-a-linked-folder-with-the-live-store.md)
- [A part that a disk damaged without changing its size or time was published](decayed-part-is-published.md)
- [A drill on an adopted copy took a live job's output](drill-breaks-a-live-jobs-claim.md)
- [A job was done as soon as its marker existed, whatever had become of its parts](job-is-done-over-a-lost-or-replaced-part.md)
- [A marker or a part that a bucket finished late stayed in a cancelled job's output](late-files-stay-in-a-cancelled-jobs-output.md)
- [A migration deleted files outside the store, through a link](migration-deletes-through-a-link.md)
- [A migration deleted a user's files in a job's folder](migration-deletes-users-files.md)
- [A running cluster worked in an old copy of its store or of an output's folder](old-copy-under-a-mount-point-is-used.md)
- [A job's own output lost a row, or was refused, as `--initial`](own-output-was-guessed-at.md)
- [Other files in `log/` make new jobs expire at once](retention-counts-other-files-in-the-log.md)
- [One `scancel` deleted histories before their time](scancel-deletes-histories.md)
- [A submission that had arrived was taken for a refused one](submission-that-arrived-was-taken-for-refused.md)
- [A Python client that was suspended for days lost its result](suspended-client-lost-its-result.md)
- [A reader that acts on `_SUCCESS` can make a job delete its answer](readers-file-deletes-a-marked-output.md)
- [A reader that took `_SUCCESS` away lost the answer, or got it twice](reader-that-takes-the-marker-loses-the-answer.md)
- [A job that is submitted after a move or an adoption is moved too](later-jobs-are-moved-with-the-store.md)
- [A move leaves the claims and some files of open jobs behind](a-move-leaves-claims-and-some-files-behind.md)
- [A reader that replaces `_SUCCESS` with a file of its own loses all parts](a-reader-that-replaces-the-marker-loses-all-parts.md)
- [A store that returns to a former URL loses track of its backups and its jobs](a-store-that-returns-loses-track-of-its-urls.md)
- [A client names its files by the beacon of a leader from before a move](a-client-follows-the-beacon-from-before-a-move.md)

## Wrong answers

- [The outputs of two jobs in text were still read by position](two-outputs-in-text-are-read-by-position.md)
- [Strings of digits in a job's text were read as numbers](strings-of-digits-in-a-jobs-text-become-numbers.md)
- [A graph that was prepared with `--distinct` gave an undirected program a neighbour twice](a-prepared-distinct-graph-repeats-neighbours.md)
- [A sum passed over a class's own `+`](a-sum-passed-over-a-classs-own-plus.md)
- [A subclass of a built-in type was constructed again](a-subclass-of-a-built-in-type-was-constructed-again.md)
- [The advice for seeds with weights dropped the weights](the-advice-for-seeds-drops-their-weights.md)
- [A weight that is no number passed `--min-weight` beside `--without`](a-weight-that-is-no-number-passes-the-least-weight.md)
- [One part of a list of titles was cut at its spaces](a-part-of-a-list-is-cut-at-its-spaces.md)
- [Instances were loaded before their class was whole](instances-were-loaded-before-their-class-was-whole.md)
- [An enum with its own constructor had other members on workers](an-enum-with-its-own-constructor-had-other-members-on-workers.md)
- [A sum of tuples of any length added their ids](a-sum-of-tuples-of-any-length-added-their-ids.md)
- [A sum mixed keys that shared a set](a-sum-mixed-keys-that-shared-a-set.md)
- [A slice in a value was cut from its array](a-slice-in-a-value-was-cut-from-its-array.md)
- [A default of infinity was not itself on workers](a-default-of-infinity-was-not-itself-on-workers.md)
- [A compiled list of floats rounded an id](a-compiled-list-of-floats-rounded-an-id.md)
- [A migration passes an input that an older file has replaced](a-migration-passes-an-input-with-an-older-time.md)
- [A string id is in no set of strings that a call has made](a-string-id-was-in-no-set-of-strings.md)
- [`--min-weight` depended on an edge's file, and filtered nothing without weights](the-least-weight-depends-on-the-file.md)
- [A file that SNAP calls undirected was followed one way](snaps-undirected-graph-is-followed-one-way.md)
- [Workers had other settings, other versions of packages and another seed of `hash`](settings-and-versions-differed-on-the-workers.md)
- [A Rust program's negative ids came back unsigned](rusts-negative-ids-come-back-unsigned.md)
- [Parallel edges got each other's properties](parallel-edges-got-each-others-properties.md)
- [`to_pandas` rounded the ids of a column that had a null](pandas-rounds-ids-beside-a-null.md)
- [A user's own module stayed behind, or was refused for what it did not use](own-modules-stayed-behind.md)
- [Values and messages were rebuilt from their annotations](objects-were-rebuilt-from-their-annotations.md)
- [Messages and minima followed another order than Python's](messages-came-in-the-order-of-their-packed-form.md)
- [`louvain` merged all groups of a dense two-sided graph](louvain-merges-all-groups-of-a-two-sided-graph.md)
- [Large integers were rounded under `int | float`, and in `initial`](large-integers-were-rounded-to-floats.md)
- [A first value ignored its defaults, or shared one draw of its factory](first-values-ignored-their-constructors.md)
- [`--distinct` left a neighbour twice in a program that declares itself undirected](distinct-leaves-repeats-in-an-undirected-program.md)
- [Counts, a header and a property passed for ids, and a result gave another field](counts-headers-and-properties-pass-for-ids.md)
- [Classes and enums changed on their way to the workers](classes-changed-on-their-way-to-the-workers.md)
- [The rule of any two names read labels and counts as the ends of edges](any-two-names-read-labels-and-counts-as-edges.md)
- [Compiled code updated an item otherwise than Python does](an-updated-item-was-evaluated-otherwise.md)
- [A list for a program in a file was split at its commas](a-list-for-a-file-is-split-at-its-commas.md)
- [A list of URLs with their statuses left nothing out](a-line-of-several-cells-is-one-id.md)
- [Routes within a limit of -0.0 lost their rows](a-limit-of-minus-zero-loses-rows.md)
- [A kept library had last night's constant](a-kept-library-had-an-old-constant.md)
- [A job's output in text was read by position, so distances became vertices](a-jobs-text-is-read-by-position.md)
- [A constant was no longer itself in the next superstep](a-constant-became-a-copy-of-itself.md)
- [A compiled `key=` with a loop of its own read that loop's item](a-key-read-the-item-of-its-own-loop.md)
- [A subgraph's table with two ids on its only line lost the second](two-ids-on-a-line-lost-the-second.md)
- [The number of a string id passed for its text](a-string-ids-number-passed-for-its-text.md)
- [A deque lost its bound, and a defaultdict its default](a-deque-lost-its-bound.md)
- [A change to a function's attribute, an iterator or a NetworkX graph went unnoticed](three-kinds-of-global-changed-unnoticed.md)
- [A master step that drew a random number gave each worker another](each-worker-drew-its-own-broadcast.md)
- [A copy that was over 45 s late could put `_SUCCESS` over the next job's output](a-very-late-marker-lands-on-the-next-output.md)
- [Beside inferred string ids, an id that was written as `1.0` did not match `1`](an-id-written-as-a-float-misses-its-string.md)
- [Ids that were rounded to a few digits and an exponent are merged](rounded-ids-with-an-exponent-are-merged.md)
- [A list of vertices, or a weight in the path, goes unnoticed under some names](some-names-of-vertices-and-weights-go-unnoticed.md)
- [A header in a file of its own is ignored, and the parts beside it are read against it](header-in-a-file-of-its-own-is-ignored.md)
- [A table's header passes for the first row of a job's output](a-header-passes-for-the-first-row-of-an-output.md)
- [The weights in a Series of seeds became ids if its ids were 0, 1, 2 and so on](weights-of-the-first-ids-in-a-series-become-ids.md)
- [Any second column became the weights of seeds](a-second-column-becomes-the-weights-of-seeds.md)
- [A job reads an old copy of its input under a missing mount that no coordinator has seen](unsighted-mount-uncovers-an-old-input.md)
- [A job read what a missing mount uncovered, if the mount lay above its whole input or behind a link deep within it](missing-mount-uncovers-an-old-input.md)
- [A job answered for a part of its graph if one of its input's disks was not mounted](input-on-a-missing-disk-is-left-out.md)
- [The header that `csv.reader` gives became an edge](header-row-of-a-list-becomes-an-edge.md)
- [A Dask frame or a database's cursor was read by position, as another graph](dask-frame-is-read-by-position.md)
- [A batch that differed from the schema of its Arrow reader was read as other edges](batch-of-another-type-is-read-as-other-edges.md)
- [`verify --cache` used the answers of another build](cached-answer-outlives-its-build.md)
- [Between spaces, an early row without an id was misread among empty weights](early-gap-among-empty-weights.md)
- [Between spaces, empty weights hid pandas' numbered header, or a later empty cell](empty-weights-hide-a-header-or-a-gap.md)
- [`generate` removed its marker although a file had gone](generate-does-not-notice-a-lost-file.md)
- [A 3 x 3 adjacency matrix in a DuckDB relation or an Arrow reader was read as three edges](matrix-in-a-stream-is-read-as-edges.md)
- [A worker that is started on a copy of the store joins the live cluster](worker-of-a-copy-joins-the-live-cluster.md)
- [A cluster that was started on a copy of the store finished a live job's output, and the live job then failed](cluster-on-a-copy-fails-the-live-job.md)
- [A failed job leaves `_SUCCESS` if it cannot prove that the marker is its own, recent and false](failed-job-leaves-a-marker-that-it-cannot-prove.md)
- [In a bucket, a job that failed on a part that was replaced during the marker's copy left `_SUCCESS`](failed-job-leaves-its-marker-over-a-replaced-part.md)
- [A part that was altered while the marker waited for its disk was published as sound](marker-follows-a-part-altered-during-an-outage.md)
- [A restored job was done again although a part had been overwritten](receipt-accepts-an-altered-part.md)
- [A dictionary of neighbours with numbered keys was read as columns](dictionary-of-neighbours-is-read-as-columns.md)
- [An Arrow table whose ids were an index that is a range gave another column as the vertices](arrow-table-loses-its-range-index.md)
- [A dictionary of neighbours was read as columns if they were in arrays](dictionary-of-neighbours-in-arrays-is-read-as-columns.md)
- [Names in `--columns` were looked up in a comment that was prose](given-names-are-looked-up-in-prose.md)
- [The label in `# columns:<TAB>a<TAB>b` was taken for a column](label-before-a-tab-is-taken-for-a-column.md)
- [The header of a file that was joined on became an edge between string ids](later-header-in-other-words-is-an-edge.md)
- [A list of checksums named `SHASUMS256.txt` or `manifest-sha256.txt` was read as edges](list-of-checksums-under-another-name-is-read-as-edges.md)
- [A 3 x 3 adjacency matrix whose columns were named "0", "1" and "2" was read as three edges](matrix-with-numbers-as-names-is-read-as-edges.md)
- [NumPy's `float16` and `longdouble` weights were cut to whole numbers beside an integer](numpy-floats-beside-integers-are-cut.md)
- [A partial download of the AWS CLI, or a list of checksums, was read as edges](partial-download-and-checksums-are-read-as-edges.md)
- [A block of zero bytes in a text file swallowed the edges that it had replaced](block-of-zeros-in-text-swallows-edges.md)
- [A file from `bgzip` that was cut between two blocks was read as a smaller graph](blocked-gzip-that-is-cut-short-is-accepted.md)
- [A folder whose source was only in a partition's name was read as another graph](column-only-in-the-path-is-not-refused.md)
- [`--columns 1,2` read the second and third columns of a table that pandas had numbered from 0](columns-1-2-takes-the-second-and-third-column.md)
- [After its file was edited, a Python function could be compiled from another version's source](compiled-code-is-not-the-functions-code.md)
- [Compiled `/` rounds an int beyond 2^53 before it divides](compiled-division-rounds-large-ints.md)
- [Some expressions compiled and then did something other than Python does](compiled-expressions-differ-from-python.md)
- [An empty `.gr` or `.mtx` file beside a whole one was skipped](empty-matrix-file-is-skipped.md)
- [An empty string in a Parquet column of ids became a vertex](empty-string-in-parquet-becomes-a-vertex.md)
- [A Python that ignored SIGCHLD got a result for a job that had failed](failed-job-is-returned-when-sigchld-is-ignored.md)
- [A first row was dropped if one of its cells looked like a column's name](first-row-is-dropped-as-a-header.md)
- [In a bucket, an empty object with the name of a folder hid that folder](folder-marker-hides-the-folder.md)
- [What showed only after a text file's first 8 KiB was read as edges](format-is-judged-by-its-first-8-kib.md)
- [`generate --base` wrote another graph than its recipe](generate-writes-another-graph-than-its-base.md)
- [A glob or a folder stood for other files than it named](glob-or-folder-stands-for-other-files.md)
- [With string ids, some headers became an edge](header-above-string-ids-becomes-an-edge.md)
- [`--header` dropped the first edge below a header that starts with `#`](header-option-drops-the-edge-below-a-commented-header.md)
- [A compiled variable that was sometimes a float computed with its ints as floats](int-beside-a-float-became-a-float.md)
- [What an interrupted `generate` had left was taken for a whole graph](interrupted-generate-passes-for-a-whole-graph.md)
- [Parquet files that were joined were read as if there were only one](joined-parquet-files-are-read-as-one-of-them.md)
- [A first line with the numbers of vertices and edges became an edge](line-of-counts-becomes-an-edge.md)
- [Rows and headers that start with `#` or `%` were passed over as comments](line-that-starts-with-a-hash-is-taken-for-a-comment.md)
- [With string ids, a list of ids was written as the engine's own numbers](list-of-string-ids-is-written-as-numbers.md)
- [pandas' durations in a list were cut to microseconds](listed-durations-are-cut-to-microseconds.md)
- [After a restore of the store, a frozen executor of a lost attempt could overwrite a file of the attempt that took its number](lost-attempt-overwrites-a-checkpoint.md)
- [A record's own comparisons, truth and constructor were left out of the compiled program](methods-of-a-record-are-ignored.md)
- [A folder that lacked one of the files that their names count was read as the whole graph](missing-shard-is-not-noticed.md)
- [A message that was NaN was lost to `min` or `max` as the combiner](nan-is-lost-to-min-and-max.md)
- [Compiled code counted with NumPy's bools as with Python's](numpys-bools-were-counted-as-pythons.md)
- [The header and the index that pandas writes by default were read as edges and vertices](pandas-header-and-index-are-read-as-the-graph.md)
- [`--undirected` doubled the edges of a prepared symmetric matrix](prepared-symmetric-matrix-is-doubled-by-undirected.md)
- [A parameter's value could change on its way from the caller to the program](program-gets-another-parameter-than-was-given.md)
- [A job that was done again by its receipt passed a changed input, if it had been restored as queued](receipt-lacks-the-input.md)
- [A remount of the input's disk during its listing gave the answer for a part of the graph](remount-drops-files-from-the-listing.md)
- [Submitting a done job again succeeded if its input had changed into one that a new job would refuse](resubmission-passes-a-changed-input.md)
- [Submitting a done job again succeeded if its input had been replaced with the same sizes and times](resubmission-passes-a-disguised-input.md)
- [A Python result in a bucket could give the rows of a later job](result-in-a-bucket-is-known-by-size-and-time.md)
- [An input that was replaced with the same size and time gave the answer for a mixture of two graphs](rewritten-input-mixes-two-graphs.md)
- [A row with more cells than the first was cut short](row-with-more-cells-than-the-first-is-cut-short.md)
- [A file of a prepared graph, or a part in a bucket, could be changed before `_SUCCESS` if it kept its size](same-size-change-passes-the-commit.md)
- [Preparing an undirected graph from NetworkX doubled its self-loops, and so changed its ranks](self-loops-of-a-prepared-networkx-graph-count-twice.md)
- [`verify-shares` accepted an output whose parts held the ranks of different updates](shares-accept-ranks-of-two-updates.md)
- [Between spaces, an empty cell in the first line shifted the columns](spaces-hide-an-empty-cell-in-the-first-line.md)
- [String vertices in a `.csv` with tabs or semicolons were read as whole lines](string-vertices-in-a-csv-are-not-split.md)
- [A compiled `sum` was rounded differently from that of Python 3.12 and later](sum-rounded-unlike-python.md)
- [A compiled `sum` that started at a bool, or met a subclass of a number, was rounded unlike that of Python 3.12](sum-that-starts-at-a-bool-is-rounded-unlike-python.md)
- [pandas' header became an edge if its numbered columns had been swapped](swapped-header-of-pandas-becomes-an-edge.md)
- [Some tables and graphs in Python were read as another graph than they hold](table-in-memory-is-read-as-another-graph.md)
- [With a tight tolerance, the last update depended on the number of workers](tight-tolerance-stops-by-the-number-of-workers.md)
- [A transactional Hive table was read with its replaced and aborted rows](transactional-hive-table-is-read.md)
- [A program whose edges lead both ways got each edge of a symmetric matrix twice](undirected-program-doubles-a-symmetric-matrix.md)
- [A file that was named as an unfinished copy or download was read as data](unfinished-copy-is-read-as-edges.md)
- [Unfinished output of Spark was read as the whole graph](unfinished-spark-output-is-read.md)
- [Where pandas' unnamed index held the ids, another column was read as the vertices](unnamed-index-that-holds-the-ids-is-passed-over.md)
- [`verify` rejected right weighted ranks if a vertex had millions of out-edges](verify-rejects-right-weighted-ranks.md)
- [`verify-shares` and `verify --cache` accepted a wrong output by what they had found earlier](verify-trusts-stale-summaries-and-answers.md)
- [`weighted=false` turned weights on](weighted-false-turns-weights-on.md)
- [Rounding errors in the out-weights added up to more than 1e-9 over many lightly damped updates](weighted-ranks-drift-in-a-long-job.md)
- [Weighted ranks were infinite, zero or far off if weights or initial values were very large or small](weighted-ranks-overflow-or-vanish.md)
- [A refusal advised options that give another graph](advice-made-a-vertex-of-an-arrow.md)
- [An aggregator that held a string id was reported as a number](aggregator-of-string-ids-was-reported-as-a-number.md)
- [Two aggregators of one name hid each other](aggregators-of-one-name-hid-each-other.md)
- [An array that `+=` had made of a number was copied wherever it was shared](array-made-by-plus-equals-was-copied.md)
- [Arrays of ints did not wrap as NumPy's do](arrays-of-ints-did-not-wrap.md)
- [A bool as an array's index was taken for a position](bool-as-an-arrays-index-was-taken-for-a-number.md)
- [Comparing an array's item gave Python's bool instead of NumPy's](bools-from-arrays-counted-as-pythons.md)
- [Changes to the arrays of edges' properties were lost](changes-to-arrays-of-edge-properties-vanished.md)
- [`Counter` of a dictionary counted every key once](counter-of-a-dictionary-lost-its-counts.md)
- [A Delta or Iceberg table with cut metadata lost rows in silence](cut-table-metadata-loses-rows.md)
- [A deposed leader confirmed the cancellation of a job that ran on](deposed-leader-confirmed-a-cancellation.md)
- [A symmetric matrix that an earlier release prepared was doubled](earlier-prepared-matrix-was-doubled.md)
- [A file with two names was read twice](file-with-two-names-was-read-twice.md)
- [One table added lengths to costs, or nanoseconds to microseconds](files-of-one-table-meant-different-things.md)
- [A user's function named `aggregate` or `send` changed a copy of its array](function-named-aggregate-changed-a-copy.md)
- [Seeds on one line, or row numbers, passed for weights](further-seeds-passed-for-weights.md)
- [`**.csv` read only the top folder](glob-left-out-files-that-it-may-mean.md)
- [An Iceberg filter took the null partition](iceberg-filter-takes-the-null-partition.md)
- [An initial `VertexId` named another vertex of a graph of strings](initial-number-named-another-string-vertex.md)
- [An integer in text was rounded](integer-in-text-went-through-a-float.md)
- [A job answered for files that its submitter never saw](job-read-files-that-its-submitter-never-saw.md)
- [A large aggregator was cut short in the result](large-aggregator-was-cut-short.md)
- [`--min-weight 0.95` dropped 32-bit scores of 0.95](least-weight-dropped-narrow-floats.md)
- [igraph's LGL file was read as another graph](lgl-was-read-as-a-list-of-edges.md)
- [A Rust program's list of strings loses the boundaries of its items](list-of-strings-loses-its-boundaries.md)
- [A list of files was dropped in silence, or harmed the coordinators](list-was-dropped-or-harmed-the-coordinators.md)
- [Hive's text and Spark's tuples were read as other graphs](marks-of-a-syntax-became-parts-of-ids.md)
- [After a migration, a repeated submission passed a changed input](migrated-done-job-passes-a-changed-input.md)
- [A migrated job answered for an input that had been replaced](migrated-job-reads-a-changed-input.md)
- [A migrated job took other columns than it was submitted with](migrated-job-takes-other-columns.md)
- [`louvain` reported a wrong modularity for tiny weights](modularity-of-tiny-weights.md)
- [`sssp --nearest` did not name the smallest source that gives the distance](nearest-is-not-the-smallest-source.md)
- [The backend for NetworkX gave other answers than NetworkX](networkx-backend-answers-for-another-graph.md)
- [A partition by `column0` shifted the other columns](numbered-partition-shifted-the-columns.md)
- [NumPy's functions rounded an int that was sometimes a float](numpy-rounded-an-int-that-was-sometimes-a-float.md)
- [A job's output gave its first field as the weights of seeds, although another was called `weight`](output-as-seeds-ignored-its-weights.md)
- [The path to a vertex that was reached was empty](path-is-empty-for-a-reached-vertex.md)
- [Prepared binary ids came back as hexadecimal text](prepared-binary-ids-came-back-as-text.md)
- [A built-in program that was run by name lost the weights of a Delta or Iceberg table](program-run-by-name-lost-a-tables-weights.md)
- [Properties in text landed on other edges](properties-were-read-apart-from-their-rows.md)
- [Properties changed on their way from Python](python-changes-properties.md)
- [Python took addresses for ids, and judged ids by the wrong column](python-guesses-the-kind-of-ids.md)
- [A report garbled ids and outputs that looked like signed URLs](report-masks-ids-and-outputs.md)
- [A handle, a wait or a cancellation reached the retry of its job](request-followed-a-retried-id.md)
- [A repeated submission passed although its input had changed](resubmission-passed-another-input.md)
- [Row numbers became the weights or the ids of seeds](row-numbers-become-seeds.md)
- [A warm start with seeds gave new vertices no rank](seeded-warm-start.md)
- [A small file that was rewritten with its size and time was read](small-file-rewritten-in-disguise-was-read.md)
- [Delta and Iceberg tables were read by their files' names](snapshot-is-read-by-its-files-names.md)
- [`linalg.solve` with a matrix on the right was wrong whenever it swapped rows](solve-with-several-right-sides-was-wrong.md)
- [Sorting put a NaN elsewhere than Python does](sorting-put-a-nan-elsewhere-than-python.md)
- [A spreadsheet's `#NV` dropped its row](spreadsheet-error-in-another-language-was-a-comment.md)
- [The `sum` of a list missed later changes to its arrays](sum-of-a-list-missed-later-changes-to-its-arrays.md)
- [The `sum` of no arrays was an array in a job, and 0 in Python](sum-of-no-arrays-was-an-array.md)
- [A Spark frame gave the rows of an earlier or a later job](to-spark-gives-another-jobs-rows.md)
- [A tolerance within the noise of a sum stopped by the number of workers](tolerance-within-the-noise-of-a-sum.md)
- [An uncompiled run dropped weights beside properties, and refused times](uncompiled-run-read-another-table-than-the-job.md)
- [Among string ids, `source: int` named another vertex in an uncompiled run](uncompiled-source-of-type-int-was-no-string-id.md)
- [An unfinished append of Spark's is read, because the write before it left `_SUCCESS`](unfinished-append-is-read.md)
- [A result whose first listing had failed gave another job's rows](unlisted-result-gave-another-jobs-rows.md)
- [Weights of seeds and initial values that are only in the path are lost, and so is a column with an escaped name](values-of-a-table-only-in-the-path.md)
- [A warm start took another field from Parquet than from text](warm-start-took-another-column-from-parquet.md)
- [Writes to an array of the module were lost](writes-to-a-modules-array-vanished.md)
- [A table of vertices with only a property made ids of its values](a-lone-property-passes-for-the-ids.md)
- [One missing weight makes `min_weight` drop edges of exactly that weight](a-missing-weight-widens-the-others.md)
- [A weight that is only in the path is lost if its name has a word such as `time`](a-weight-named-like-a-time-is-lost-in-the-path.md)
- [An array of the `sum` of no arrays is read beyond its end](an-array-without-axes-is-read-beyond-its-end.md)
- [The maximum of no string ids is reported as the first vertex](an-empty-maximum-names-the-first-string-id.md)
- [Digests in a NumPy array of type `S` lost their last zeros](digests-in-numpy-lose-their-last-zeros.md)
- [An Iceberg filter on a partition of floats took other files than the library reads](iceberg-filter-on-floats-takes-other-files.md)
- [A large file that is rewritten with its size and time before the job loads it is read](large-file-rewritten-in-disguise-is-read.md)
- [PageRank that is run by name follows an undirected self-loop twice](pagerank-by-name-follows-a-self-loop-twice.md)
- [Parts without a header hide a missing column, or a mix of weights](parts-without-a-header-hide-what-they-mean.md)
- [A job that is done by its receipt reports no skipped seeds, tolerance or aggregators](receipt-lacks-the-jobs-findings.md)
- [A backslash that Spark has escaped stays doubled in an id](sparks-escaped-backslash-stays-doubled.md)
- [The string id "inf" in an aggregator becomes a float in Python](string-id-inf-in-an-aggregator-becomes-a-float.md)
- [A symmetric matrix that stores both triangles is doubled](symmetric-matrix-with-both-triangles-is-doubled.md)
- [A Delta column that was widened from dates to times was read in days](widened-dates-of-a-delta-table-are-read-as-days.md)
- [A list of vertices with a long name is read as edges](a-list-of-vertices-with-a-long-name-is-read-as-edges.md)
- [Timestamps of Hive and Impala lose their nanoseconds](int96-times-lose-their-nanoseconds.md)
- [A Delta commit that was cut between two lines lost rows in silence](a-delta-commit-that-is-cut-between-lines-loses-rows.md)
- [A generated graph ignored `--columns`](a-generated-graph-ignores-the-choice-of-columns.md)
- [The advised `--quotes` made two vertices of an id that Spark had escaped](advised-quotes-split-an-id-of-sparks.md)
- [A catalog's plan lost a scan's filter, and a converted Delta table had other units of time](connectors-differ-from-their-specifications.md)
- [Frames in chunks were read as a graph of their columns' names](frames-in-chunks-become-their-column-names.md)
- [The words of libraries and servers decided what an error meant](others-words-decided-what-an-error-meant.md)
- [Times in a list and a sparse matrix's integers were rounded on their way to a program](properties-are-rounded-on-their-way-to-arrow.md)
- [Three new checks gave a false reason, failed a job or took too long](three-checks-judged-too-soon-or-too-slowly.md)
- [Durations of pandas 2 in seconds or milliseconds weigh nothing](coarse-durations-of-pandas-2-weigh-nothing.md)
- [A commented header in a file of its own is ignored](a-comment-in-a-file-of-its-own-is-ignored.md)
- [A header above a gap, or above no rows, passes for a row](a-header-above-a-gap-passes-for-a-row.md)
- [After a restore, one job's output can pass for another's](a-restore-makes-two-outputs-look-alike.md)
- [Parts on S3 have no checksum, so a move vouches for another job's output](uploaded-parts-have-no-checksum.md)

## Starting over

- [A step of a renumbering that memory has cut short is kept as finished](a-step-that-memory-cut-short-is-kept.md)
- [A full bucket made the workers drop their fragments of the graph](a-full-bucket-drops-the-fragments.md)
- [One lost worker made all survivors renumber the whole graph again](one-loss-renumbers-the-whole-graph-again.md)
- [`cdlp --distinct` cut other partitions after a loss, and started over](distinct-cuts-other-partitions-and-starts-over.md)
- [A crash that is its machine's fault fails a job in its first minute](a-machines-crash-fails-a-young-job.md)
- [A job does not wait for leavers that return moments apart](late-leaver-is-not-awaited.md)
- [A paused job can keep single copies of its checkpoint for as long as the pause lasts](paused-job-stays-one-loss-from-the-start.md)
- [A move that cannot finish uses up the notice of leavers that have the only copies](move-uses-up-the-notice.md)
- [Leavers that have the only copies can wait too long to be donors](leavers-wait-too-long-to-be-donors.md)
- [Executors that stall for a failure timeout are ended with the only copies](paused-executors-lose-the-checkpoint.md)
- [An evicted worker's copies are not used once all members of an attempt that it has missed are lost](reserve-without-a-witness-is-not-used.md)
- [Members that get SIGTERM during a long write can take the last checkpoint with them, if the store is slow too](notice-while-writing-loses-the-last-checkpoint.md)
- [`doctor` cannot check the workers of a paused job while they save its checkpoint](doctor-waits-for-a-slow-salvage.md)
- [A job that cannot spare a member keeps single copies for the rest of its write](job-without-a-spare-writes-with-single-copies.md)
- [SIGTERM to a member that has written its part can have all parts written again](drained-writer-has-the-parts-written-again.md)
- [A short remount of the input's disk can fail a job that lists its input or reads a prepared graph](short-remount-still-fails-some-jobs.md)
- [The same `run` on a machine with more cores failed its job, or waited for ever](run-on-more-cores-fails-its-job.md)
- [A job that paused just after its first checkpoint let a leaver go with the only copies](pause-lets-a-leaver-go-with-the-first-checkpoint.md)
- [A worker that a checkup had borrowed left with the only copies of a checkpoint](doctor-keeps-a-leaver-from-handing-over.md)
- [One machine's misread could still fail a job, cost its checkpoint or end a coordinator](one-misread-is-still-believed.md)
- [The only member of a job handed nothing to a spare when it got SIGTERM](lone-member-with-notice-hands-nothing-to-a-spare.md)
- [A job waited for a silent spare that had never held anything, while its donors' time ran out](silent-spare-blocks-the-hand-over.md)
- [A standby that took over during a notice waited for the store all over again](new-leader-begins-the-wait-of-a-notice-anew.md)
- [One worker with a stale view of the input failed the whole job](stale-view-of-the-input-fails-the-job.md)
- [A younger job took the only worker to which leavers could have handed their checkpoint](queued-job-takes-the-only-heir.md)
- [After an upgrade, the first new job took away the way to resume a paused job of the old build](new-job-locks-an-old-release-out-of-the-log.md)
- [A publication fails after 15 minutes behind a locked bare mount point that has folders in it](publication-gives-up-behind-a-locked-point.md)
- [A job failed while its output's disk was unmounted, if its user could not enter the bare mount point](locked-mount-point-fails-the-job.md)
- [One machine's bad mount failed a job while the other machines served another](one-machines-mount-fails-a-job-beside-busy-workers.md)
- [A paused job can show a superstep that is behind its own checkpoint](paused-superstep-is-behind-its-checkpoint.md)
- [A job of one worker fails on that worker's refusals while the cluster's other workers are down](lone-member-is-refused-while-others-are-down.md)
- [One faulty machine can still fail a job while the other machines serve another](one-machine-still-fails-a-job-beside-busy-workers.md)
- [Leavers handed nothing to a sound spare that had been evicted long before](once-evicted-spare-is-no-heir.md)
- [Evictions for broken links lost a checkpoint that the evicted workers could have saved](outage-between-workers-starts-over.md)
- [New workers that could not reach a job's members got those members evicted](unreachable-joiners-evict-the-members.md)
- [On Slurm, a requeue cancelled the job if `sbatch` had been called from a requeued batch job](slurm-inherited-count-of-restarts.md)
- [The copies of a member that was lost after writing its part were not made again](a-member-lost-after-writing-is-not-replaced.md)
- [Workers with notice left unsaved if no barrier came in time, as under a new leader](a-new-leader-lets-the-last-leaver-go-unsaved.md)
- [A donor with notice was sent away although an owner that had got its states had died](a-donor-is-let-go-after-its-heir-has-died.md)
- [Workers with notice were let go unsaved as soon as their attempt began to compute](leavers-are-let-go-at-their-first-superstep.md)
- [Workers with notice idled for 18 seconds beside a silent member, and saved nothing](leavers-idle-beside-a-silent-member.md)
- [The hand-over from a survivor that could not save was not tried again if it was interrupted](an-interrupted-hand-over-is-not-tried-again.md)
- [A committed job gave its last checkpoint up with its workers, and then started over for a lost part](committed-job-yields-its-last-checkpoint.md)
- [A worker that had notice and was in reserve left with the only copies, if no other worker could take them](a-leaver-in-reserve-cannot-salvage.md)
- [A pause sent a leaver in reserve away with part of a first checkpoint that no member had reported](a-pause-dismisses-the-leaver-with-a-first-checkpoint.md)
- [A paused job yielded its checkpoint if the store refused one survivor, although another could have saved it](a-survivor-that-cannot-save-loses-a-yielded-checkpoint.md)
- [Donors dropped their last complete checkpoint because a newer one had its second copy on them](donors-count-as-a-second-copy.md)
- [Owners that had notice were let go in the middle of a hand-over, if no leader had seen the job compute](a-hand-over-of-an-unseen-checkpoint-is-broken-off.md)
- [Members that were dropped while they loaded could compute on without a leader, and were then let go with the only copies](members-dropped-while-loading-compute-on-without-a-leader.md)
- [One loss made a renumbered job start over, because the survivors were dealt more of the input than at first](survivors-are-dealt-more-input-than-in-the-first-load.md)
- [A move that was being logged hid the spare from its own job, so that one loss paused it](a-move-hides-the-spare-from-its-own-job.md)
- [After a brief outage of the store, a salvage counted as stuck although it uploaded steadily](a-salvage-counts-as-stuck-after-an-outage.md)
- [One kill and restart failed a job whose messages fitted the scratch disks of its whole team](a-short-team-bars-the-workers-of-the-whole-one.md)
- [One flipped bit in a survivor's own snapshot stopped a salvage, although every state was sound somewhere](a-spoilt-snapshot-stops-a-salvage.md)
- [One worker that could not find the checkpoints had both discarded, or failed the job for want of its code](one-worker-discards-sound-checkpoints.md)
- [A move that was logged late lost the checkpoint under a new leader, and cost a rollback when nothing was missing](a-late-move-is-misjudged.md)
- [A bucket that was over its quota failed the job](bucket-over-its-quota-fails-the-job.md)
- [A worker that was evicted in the first superstep was let go with copies that the members had made meanwhile](a-worker-evicted-in-the-first-superstep-is-no-reserve.md)
- [A worker that was evicted while the job loaded was let go with copies that the members had made meanwhile](a-worker-evicted-while-loading-is-no-reserve.md)
- [An older paused job took a worker that alone had part of a younger job's checkpoint](an-older-job-takes-a-needed-reserve.md)
- [After a second loss the coordinator took the checkpoint on the peers for lost, and so lost it](a-cautious-guess-gave-the-checkpoint-up.md)
- [A job that had lost its workers and its saved graph could renumber otherwise, and start over](a-checkpoint-did-not-say-how-it-was-renumbered.md)
- [A rebuild that failed and was then done another way counted towards failing the job](a-failed-rebuild-counted-as-a-breakdown.md)
- [A paused job gave its only checkpoint up to an older job a moment before restarted workers could join](a-job-yields-as-an-outage-of-the-store-ends.md)
- [A paused job gave its only checkpoint up to an older job that had none to lose](a-job-yields-its-checkpoint-to-one-that-has-none-to-lose.md)
- [A paused job gave its workers up to an older one although they alone had its checkpoint](a-younger-job-yields-its-only-checkpoint.md)
- [After a worker with many threads had left, the job paused for good on workers that had held all of it](a-large-worker-that-left-pauses-the-job-for-good.md)
- [A worker that had been given notice left with the only copies of the checkpoint as soon as its move was logged](a-leaver-goes-before-its-move-has-resumed.md)
- [A worker that had been given notice left with the only copies when its job had to pause](a-halt-sends-a-needed-leaver-away.md)
- [A slow log sent away a worker that had notice, although the entry on its way needed it](a-slow-log-sends-a-needed-leaver-away.md)
- [A standby that took over during a late move sent its leavers away with the only copies](a-new-leader-sends-the-leavers-away.md)
- [Workers that had notice waited so long for a slow store that they had no time left to hand on to spares](donors-get-their-turn-too-late.md)
- [A cluster that was shut down worker after worker lost a checkpoint that the store could have had](a-staggered-shutdown-loses-the-checkpoint.md)
- [A new leader sent a paused job's leaver away with the only copies, because the other survivors had yet to find it](a-leaver-does-not-wait-for-a-late-heir.md)
- [Under a new leader or during a recovery, a job waited for the silent holders of its checkpoint as if little were at stake](silent-holders-are-given-up-too-soon.md)
- [A new leader let go of evicted workers that still held part of the newest checkpoint](a-new-leader-lets-the-reserves-go.md)
- [A store that was read-only for all workers for a moment failed the job and deleted its checkpoints](a-passing-refusal-of-all-workers-fails-the-job.md)
- [A job from the queue could take an evicted worker whose copies another job still needed](a-queued-job-takes-a-reserve.md)
- [A worker that storage refused was evicted with the only copies, if its holder died at the same time](a-refused-worker-was-evicted-with-the-only-copies.md)
- [A restore wrote the messages of a snapshot to scratch a second time](a-restore-needed-room-for-its-messages-twice.md)
- [An outage of the network for a few seconds started the job over](a-short-outage-of-the-network-starts-the-job-over.md)
- [A stalled job gave its workers to the queue although they had a newer checkpoint than they had reported](a-stalled-job-gives-an-unreported-checkpoint-away.md)
- [A standby that took the lead for one job's sake could roll another job back](a-standbys-turn-rolls-another-job-back.md)
- [A worker that was evicted by a move dropped its states before they had been copied again](a-worker-that-left-by-a-move-was-no-reserve.md)
- [A worker that had the only copies was left out, because it had been kept for them once before](a-worker-was-kept-for-its-copies-only-once.md)
- [After an outage the store first got the checkpoint from before it](an-outage-of-the-store-ended-with-an-old-checkpoint.md)
- [A replaced leader acted on an attempt or a checkpoint that it had logged in the place of its successor's lost entry](attempt-counts-in-the-place-of-a-lost-entry.md)
- [A job failed, even after its last superstep, if the store lost or damaged its list of input files](damaged-list-of-input-files-fails-the-job.md)
- [A Python job failed for good after a loss, because the engine's own memory was blamed on the program](engines-memory-failed-a-python-job.md)
- [An unfit worker was evicted with the only copies of its states if its holder had no room for them](evicted-worker-takes-states-that-its-holder-has-no-room-for.md)
- [An evicted worker was not asked for its copies if their holder's executor ended while the eviction was being logged](executor-lost-while-an-attempt-is-logged.md)
- [A complete checkpoint was dropped for a newer one that had never had its copies](fallback-was-dropped-after-one-loss.md)
- [A job's first checkpoint on the peers was not protected until a member had reported it](first-checkpoint-on-the-peers-was-not-protected-until-it-was-reported.md)
- [A pause during a small save made a job read its input again](a-pause-made-the-store-look-slow.md)
- [Copies of the graph could take the room of every later checkpoint on the peers](graph-copies-crowded-out-checkpoints.md)
- [A job failed when another user of the group took over, if its output lay directly in a folder such as `/tmp`](group-member-cannot-take-over-in-a-sticky-folder.md)
- [After a restart, a job for the whole cluster took only the first workers back, and failed for memory](job-takes-the-first-workers-back-and-fails.md)
- [A part that a bucket finished copying after its commit was retracted failed the job](late-part-of-a-retracted-commit.md)
- [Workers whose notice came while loading took the only copies of a checkpoint that was made just afterwards](leaver-is-given-up-although-its-attempt-has-got-under-way.md)
- [Workers that had notice were dropped with the only copies when an attempt ended without a loss](leavers-were-dropped-with-the-only-copies.md)
- [With ordinary memory limits, one loss during a checkpoint lost the checkpoint before it](loss-during-a-checkpoint-started-over.md)
- [One loss just after another worker's SIGTERM started the job over](loss-during-a-hand-over-starts-over.md)
- [Losses that came faster than a file of the graph was saved kept every checkpoint from the store](losses-kept-the-graph-from-the-store.md)
- [A job that had lost its list of input files failed if a file was added to its input or removed from it](lost-list-of-input-files-and-an-added-file-fail-the-job.md)
- [Up to 17 workers, nearly any two losses together took both copies of some state](most-pairs-of-losses-took-both-copies.md)
- [After the secret had been replaced, one closed connection cost a worker and a rollback](new-secret-breaks-reconnection.md)
- [One worker whose links broke a moment apart started the job over](one-cut-off-worker-starts-the-job-over.md)
- [One machine on which a user's program crashed failed the job, although others stood by](one-machines-hardware-fault-fails-the-job.md)
- [One worker whose mount turned read-only failed the job](one-read-only-mount-fails-the-job.md)
- [One worker whose executors kept dying failed the job, although a spare stood by](one-unfit-worker-fails-the-job.md)
- [One worker's word, or a want of memory in superstep 0, still failed some jobs that could have gone on](one-workers-word-still-fails-some-jobs.md)
- [Rapid remounts of the input's disk failed a job that was loading](rapid-remounts-fail-a-loading-job.md)
- [A job failed if its input's own mount was away for a moment](outage-of-the-inputs-mount-fails-the-job.md)
- [A job failed during an outage of its input's mount if a link or a glob led there](input-behind-a-link-does-not-wait-for-its-mount.md)
- [A part that was lost between the commit and `_SUCCESS` failed the job](part-lost-after-the-commit-fails-the-job.md)
- [A job that had checkpoints failed at once if its input was denied for a moment during a rebuild](passing-denial-of-the-input-fails-a-rebuild.md)
- [A job that had computed its whole answer failed if its bucket refused the coordinator for a moment](passing-refusal-of-the-store-fails-a-finished-job.md)
- [A certificate that was wrong for a moment ended the attempts of a job that had already reached its bucket](passing-wrong-certificate-fails-a-running-job.md)
- [A proxy's own 404 was taken for a missing file, and failed a job that was loading](proxys-404-is-taken-for-a-missing-file.md)
- [A job failed after its last superstep if only the leader's mount of its output turned read-only](read-only-leader-fails-a-finished-job.md)
- [A job that had run within its memory was failed as too large when lost partitions were built again](rebuild-beside-the-graph-failed-the-job.md)
- [Without scratch space, a survivor threw away the copies that it was about to resume from](recovery-dropped-the-copies-that-it-needed.md)
- [A requeue of the last task of a Slurm job array cancelled its job](requeue-of-an-array-task-cancels-its-job.md)
- [An evicted worker was not asked for its copies when their holder lost only its executor](reserve-was-not-recalled-for-a-lost-executor.md)
- [An attempt that resumed from a checkpoint without copies dropped the complete one before it](resuming-dropped-the-complete-checkpoint.md)
- [`run --store --job-id` cancelled its job if a worker could not start, or the machine shut down](run-cancels-the-job-that-it-should-resume.md)
- [A job whose graph was saved failed after a loss, because it preferred to read an input that was gone](saved-graph-was-passed-over-for-a-deleted-input.md)
- [A second loss while the first worker's partitions were being rebuilt made the job start over](second-loss-during-a-rebuild-started-over.md)
- [A job that had outlasted one refusal of all its workers failed at once at the next](second-refusal-fails-the-job-at-once.md)
- [A second SIGTERM during a move started the job over](second-sigterm-during-a-move-starts-over.md)
- [A short outage of the mount that held both the store and the input failed a job that was loading](shared-mount-outage-fails-a-loading-job.md)
- [A worker that got SIGTERM left although nobody had kept what it handed over](sigterm-without-room-for-copies-started-over.md)
- [A user's filter for `squeue` made the next batch job cancel a job whose batch job only waited](slurm-filter-hides-a-waiting-batch-job.md)
- [A shutdown of a Slurm job's first node cancelled the job and deleted its checkpoints](slurm-first-node-shut-down.md)
- [A first node that died slowly took its watchers along, and the batch job hung](slurm-dying-node-kills-its-watchers.md)
- [One worker's breakdowns failed a job whose only spare was too small and on another machine](small-spare-lets-one-worker-fail-the-job.md)
- [Beside a spare that was too small, one worker still failed the job if its neighbour had broken down once, or by filling its disk](small-spare-still-let-one-worker-fail-the-job.md)
- [One loss made a job start over if its string ids had only just fitted](sort-of-string-ids-leaves-no-margin.md)
- [A job that had been running was failed for memory after a spare changed its exchange](spare-on-another-machine-fails-the-job.md)
- [After an outage, spares replaced members that were on their way back, and the job started over](spares-replace-members-that-are-on-their-way-back.md)
- [The store's first checkpoint was of superstep 1, however late it arrived](store-got-the-first-checkpoint.md)
- [With two jobs in a cluster, an outage of over 20 s started them over](two-jobs-start-over-after-an-outage.md)
- [An unfit worker was evicted with the only copies if it had ever been kept for them before](unfit-worker-had-one-chance-in-a-jobs-life.md)
- [A worker whose scratch disk was full was evicted at once, although it had the only copies of its states](unfit-worker-is-evicted-with-the-only-copies.md)
- [An unfit worker that was kept for its copies kept a reserve out that had them](unfit-worker-keeps-a-reserves-seat.md)
- [A member that missed the saved graph and was not heard for a failure timeout could still fail the job](unheard-member-that-misses-the-graph-fails-the-job.md)
- [A worker that saw an old copy of the store was never left out, so no checkpoint reached the store](worker-on-an-old-copy-stops-all-checkpoints.md)
- [A restored job failed on its own parts if its cluster had died while publishing them](restore-during-publication-fails-the-job.md)
- [A worker that is stuck in a call to storage as its holder dies was evicted with the only copies of its states](worker-stuck-in-a-write-takes-the-only-copies.md)
- [A worker with notice left although it was needed](a-leaver-goes-without-being-dismissed.md)
- [A checkpoint was deleted for a newer one that survived less](a-safer-checkpoint-is-released-for-a-newer-one.md)
- [A worker took checkpoint files that it could not read for absent](a-worker-takes-unreadable-files-for-absent.md)
- [`cluster --scratch` never finds its checkpoints again](cluster-with-scratch-forgets-its-checkpoints.md)
- [An old input under a missing disk failed a job that had its answer](old-input-under-a-listed-disk-failed-a-job.md)
- [One full or hung scratch disk ended all checkpoints in silence](one-bad-disk-ends-all-checkpoints.md)
- [A job gave up hours of work after waiting a minute, or not at all](the-wait-for-holders-is-shorter-than-the-work.md)
- [A backup of a running cluster has a log that does not fit its jobs' files](backup-of-a-running-cluster-lacks-its-jobs-files.md)
- [Messages took the room of the only checkpoint, and never that of another job](messages-take-the-room-of-the-only-checkpoint.md)
- [A new leader gave a job's build up too early](new-leader-waits-too-briefly-for-a-build.md)
- [One machine's old input failed a job that ran only there, if `/etc/fstab` did not list the disk](one-machines-unlisted-old-input-fails-a-job.md)
- [One worker that misread the store had sound checkpoints discarded](one-misreading-worker-discards-checkpoints.md)
- [A passing error on all stored checkpoints discards the newest](passing-error-on-all-checkpoints-discards-the-newest.md)
- [One disk whose syncs failed ended all protection in silence](a-disk-whose-syncs-fail-ends-protection.md)
- [A former member that reached nobody ended all protection in silence](a-former-member-that-is-cut-off-ends-protection.md)
- [A job whose members all get SIGTERM does not move to the spares](last-member-cannot-hand-over-to-a-spare.md)
- [Sound workers were evicted for a source that could not send, and the job started over](readers-are-evicted-for-a-source-that-cannot-send.md)
- [A run takes its own checkpoints for input](a-run-takes-its-checkpoints-for-input.md)
- [The repair of an unreadable segment was given up each time, which ended all protection](the-repair-of-an-unreadable-segment-is-given-up.md)
- [A client sends its files to a URL that the store has left](a-client-translates-to-a-url-that-the-store-has-left.md)
- [An outage in which a job could not have run used up its wait for a checkpoint](an-outage-uses-up-the-wait-for-a-checkpoint.md)
- [Fragments on a worker whose link has healed were counted, but not used](fragments-on-a-healed-worker-are-counted-but-not-used.md)
- [A pause for memory used up the wait for a checkpoint](a-pause-for-memory-uses-up-the-wait-for-a-checkpoint.md)
- [A kept plan sent a guest's lump to another sink, which broke a replay](a-kept-plan-sends-a-lump-to-another-sink.md)
- [Survivors did not keep their plans with one worker on each machine](plans-are-not-kept-with-one-worker-a-machine.md)
- [A recovery dropped the log that it needed](a-recovery-drops-the-log-that-it-needs.md)

## Security

- [The clients' folder was open to all under umask 000](the-clients-folder-was-open-to-all.md)
- [An issued token was not masked](an-issued-token-was-not-masked.md)
- [A replaced secret left its connections open](a-replaced-secret-left-its-connections-open.md)
- [A list of files lent its author the cluster's rights](a-list-lent-its-author-the-clusters-rights.md)
- [A file's name could work the terminal](a-files-name-could-work-the-terminal.md)
- [`token` printed the live token from a copy of the store](copy-of-a-store-gives-the-token.md)
- [A link in an input lends its maker the rights of the cluster](a-link-lends-the-clusters-rights.md)
- [A store or a temporary folder below another user's link was refused](a-store-below-another-users-link-is-refused.md)
- [A link in an input folder showed the first line of a private file on the API](a-link-in-the-input-shows-private-files.md)
- [A compressed header of 1 KB stopped every coordinator from answering](a-long-header-wedges-every-coordinator.md)
- [Another user could read or replace a job's staged parts](another-user-forges-an-output.md)
- [Running a Python program executed files that lay in the working folder](compiling-runs-code-from-the-working-folder.md)
- [One small Parquet file crashed every coordinator that took the lead](one-input-file-crashes-every-coordinator.md)
- [A claim or a pipe that a stranger had planted above an output crashed or stalled every coordinator](planted-claim-crashes-the-coordinators.md)
- [A job that was slow to claim its output held up every later job](slow-claim-holds-up-the-queue.md)
- [A new store was readable by every user if another command came before the first coordinator](store-is-left-readable-by-all.md)
- [Another user who made a store's folder first could run code as the user who then started a cluster on it](store-of-another-user-is-trusted.md)
- [Some reasons showed a file's content without the token](unquoted-content-in-reasons.md)
- [Two workers on one host sent each other checkpoints unencrypted](checkpoints-within-a-machine-are-clear.md)
- [The debug log showed the password in an endpoint's URL](debug-log-shows-a-login.md)
- [A line of a list of files was shown to readers without the token](line-of-a-list-is-shown-without-the-token.md)
- [A key to a bucket that was in the wrong variable went into logs, reports and the store](misplaced-key-is-logged.md)
- [Ids and weights that are numbers were shown to readers without the token](numbers-from-the-input-are-shown-without-the-token.md)
- [Other users can read the findings of a private output](receipt-beside-a-private-output-is-public.md)
- [Skipped seeds were shown to readers without the token](skipped-seeds-are-shown-without-the-token.md)
- [The public status named a file of a list](public-status-names-a-listed-file.md)
- [A worker that waited for a listed file named it to readers without the token](a-waiting-worker-names-a-listed-file.md)

## Hangs

- [A frozen interpreter hung its job](a-frozen-interpreter-hung-its-job.md)
- [The parts of a lost attempt filled the output's disk](lost-attempts-parts-fill-the-outputs-disk.md)
- [Losses that came faster than a replay stopped the job](losses-that-outpace-a-replay-stop-the-job.md)
- [A worker that is too small for a job keeps it trying a checkpoint](a-small-worker-vouches-for-a-checkpoint.md)
- [A client on a third mount of an earlier release's store names its files by the leader's alias](a-third-mount-of-an-earlier-releases-store.md)
- [A client names its files by the leader's mount, which a move has retired](a-client-follows-a-leader-to-a-retired-url.md)
- [A job stayed paused because it evicted four workers for broken links where three would do](greedy-evictions-leave-too-few-workers.md)
- [Unrelated mounts that came and went kept a job queued](unrelated-mounts-keep-a-job-queued.md)
- [A job stayed paused for a whole upload to a slow store, although its links worked again](salvage-outlasts-the-outage.md)
- [A standby of another protocol took the lead from a running job, and the guide's way to resume that job did not work](standby-of-another-protocol-stops-a-job.md)
- [A Slurm batch job held its nodes for ever if its first two were lost together](slurm-first-two-nodes-lost.md)
- [A Slurm batch job held its nodes for ever if its first, second and last were lost together](slurm-first-node-lost-with-both-watchers.md)
- [A job that was submitted on a dead or hung mount stayed queued after the disk was back](job-of-a-dead-mount-never-claims-its-output.md)
- [A job that had paused in a recovery kept an older job waiting for 24 failure timeouts after it had saved its checkpoint](a-salvaged-job-keeps-its-workers.md)
- [The note of a store that was named through a link stopped new stores in unrelated mount points](note-of-a-linked-store-holds-unrelated-mount-points.md)
- [A run's job did not ask a stranded job for its workers](run-does-not-ask-a-stranded-job-for-its-workers.md)
- [A resumed `run` gave its workers to an older job that had been stopped](resumed-run-gives-its-workers-to-a-stopped-job.md)
- [The second of two runs at once lost its worker to a job that was left open](second-run-loses-its-worker-to-a-stopped-job.md)
- [One slow read of the beacon made a command give its own leader up](slow-read-makes-a-client-give-its-leader-up.md)
- [One loss paused a renumbered job for good, on as many workers with as much memory as it had run on](one-loss-pauses-a-renumbered-job-for-good.md)
- [A program with a combiner never gave its spools up to a spill](combining-program-keeps-its-spools-from-a-spill.md)
- [A Python job on a lasting cluster waited for ever if its output lay under a line of `/etc/fstab` without its disk](python-waits-for-an-outputs-missing-disk.md)
- [A named pipe in the place of a checkpoint's file paused the job](pipe-passes-for-a-checkpoint-file.md)
- [A job waited for ever for room that only its own spools took](spools-fill-the-disk-of-the-store-or-the-output.md)
- [One flipped bit in the spilled messages of a snapshot hung a job that could not spare that worker](spoilt-snapshot-is-restored-for-ever.md)
- [A job stayed queued for as long as another cluster's store did not answer](a-claim-from-a-dead-mount-keeps-a-job-queued.md)
- [A job that was submitted before its output's disk was mounted waited for ever if that disk was empty](job-waits-for-an-empty-disk-that-is-mounted.md)
- [A job's fourth hung mount, or two at once, held it for ever while spares stood by](a-fourth-hung-mount-holds-the-job-for-ever.md)
- [One worker whose scratch disk hung held its job up for ever](a-hung-scratch-disk-hangs-the-job.md)
- [A paused job that the cluster could not staff held up others for which the live workers were enough](a-job-that-cannot-resume-holds-all-others-up.md)
- [In a cluster that had shrunk for good, a job with the old `--workers` blocked the queue for ever](a-job-too-large-for-a-shrunken-cluster-blocks-the-queue.md)
- [A standby that every worker can reach does not replace a leader that half of them have lost](a-leader-that-reaches-half-keeps-the-lead.md)
- [A leader whose own mount of the output or the input was bad held a job up beside sound standbys](a-leaders-bad-mount-holds-a-job-up.md)
- [A panic in an operation's thread was never answered](a-panic-in-an-operation-is-never-answered.md)
- [A program that always crashes was tried again for ever if its crash could not be shown on a second machine](a-program-that-always-crashes-is-tried-for-ever.md)
- [A job that waited for room on scratch kept its workers from the queue](a-stalled-job-blocks-the-queue.md)
- [A thread or a process that could not be started hung a run, crippled a process for good, or failed the job](a-thread-that-cannot-start-hangs-or-fails-the-job.md)
- [An input file that was replaced by a named pipe held its reader for ever](an-input-that-becomes-a-pipe-hangs-its-reader.md)
- [A user's binary that left a child process behind kept its job loading](binarys-child-holds-up-its-job.md)
- [A broken link in the place of a log entry or of a published part was taken for an outage](broken-link-in-the-log-is-waited-for.md)
- [A job waited for ever for a dead mount that had been mounted anew](call-to-a-dead-mount-outlives-the-remount.md)
- [With a full store, `cancel` and `submit` said nothing for 90 s and then blamed the coordinator](cancel-is-silent-when-the-store-is-full.md)
- [A job that fitted its scratch disk without checkpoints lost sound workers again and again with them](checkpoints-take-the-scratch-of-messages.md)
- [With `umask 0`, a cluster refused the folders that it had made in its store, and `run` never ended](cluster-without-a-umask-distrusts-its-own-store.md)
- [A job whose output had no hard links, or could not be written, could neither end nor be cancelled](committed-job-can-never-end.md)
- [Workers behind long queues called each other unreachable](congested-network-unreachable.md)
- [Each record whose length was damaged stalled its link eight times as long as the one before](damaged-lengths-stall-a-link-ever-longer.md)
- [A store that could not list a job's folder held up its checkpoints and recoveries](failing-listing-holds-up-checkpoints.md)
- [A short DIMACS or Matrix Market file that declared huge sizes hung its job](file-that-declares-too-much-hangs-the-load.md)
- [A link that could not be made was waited for without end while another one flapped](flapping-link-hides-missing-link.md)
- [A job waited for ever if its workers might not enter the folders above its staging](forbidden-staging-is-waited-for.md)
- [A job whose messages outgrew the scratch disks was tried again for ever, and blocked the queue](full-scratch-is-retried-for-ever.md)
- [On Google's storage, an input that was stored with `Content-Encoding: gzip` made its job wait for ever](gzip-encoded-object-on-google-hangs-the-job.md)
- [A coordinator with a sound store waited for its user's home](hung-home-holds-up-a-coordinator.md)
- [A job or a command waited for a mount that hung, and did not say so](hung-mount-is-waited-for-in-silence.md)
- [`lockstep run` did not notice that a child had died if its parent ignored SIGCHLD](ignored-sigchld-hides-deaths.md)
- [A job whose input was a loop of symbolic links waited for ever](input-that-is-a-loop-of-links-waits-for-ever.md)
- [The listing of one job's input waited for the whole of another job's](inspector-waits-behind-a-long-listing.md)
- [A job waited for ever at its last step if the store had been restored, or its claim had been removed](job-without-its-claim-waits-for-ever.md)
- [A wrong endpoint or key for a bucket was taken for an outage, and waited for without end](lasting-error-of-a-bucket-is-waited-for.md)
- [A server that gave the same page of uploads for ever kept a claim from ending](listing-of-uploads-never-ends.md)
- [A job whose list of input files was being made again waited without saying why, and no standby tried](listing-the-input-again-hides-its-obstacle.md)
- [An output whose name held one of S3's error codes made its job hang after the commit](name-of-an-output-is-read-as-an-s3-error.md)
- [Notes of mounts piled up, and one could hold up a new store that no longer lay on its mount](notes-of-mounts-outlast-their-stores.md)
- [On SeaweedFS, a job whose output was named `a\b`, `.uploads` or `a.versions` never ended](odd-output-name-hangs-the-commit.md)
- [A job waited for ever for a worker whose own mount hung, although spares stood by](one-workers-bad-mount-hangs-the-job.md)
- [A job whose bucket denied deletions published its answer, and then never ended](output-without-deletion-never-ends.md)
- [Two paused jobs waited for good if the older needed a worker that it had evicted and the younger held](paused-jobs-wait-for-an-evicted-worker.md)
- [A user's Rust program that hung in a destructor held its job for ever](program-hangs-in-a-destructor.md)
- [A user's program that hung anywhere but in a vertex's call or the master step could hold its job for ever](program-hangs-outside-a-vertex.md)
- [Some refusals that no waiting mends paused a job for ever](refusals-that-are-retried-for-ever.md)
- [`lockstep run` never exited if a `tee` read its output](run-waits-for-inherited-child.md)
- [A failure timeout of 100 ms or less was accepted, and then no job ended](senseless-failure-timeout.md)
- [Clusters that lasted under two minutes left their beacons, until no client found a leader in time](short-lived-clusters-make-a-store-unusable.md)
- [A link that was slow but alive was replaced again and again, so its job never ended](slow-link-redialled.md)
- [A Slurm batch job held its nodes for ever when the node of its script died](slurm-first-node-lost.md)
- [A job waited for ever for a worker that hung in one of the calls that nobody timed](some-calls-to-a-dead-mount-were-not-timed.md)
- [A job stays paused for good beside a standby that reaches all its workers, if that standby has led before](standby-never-counts-a-worker-again.md)
- [An endpoint with an untrusted certificate, or without TLS, was waited for without end and without the reason](untrusted-certificate-of-a-bucket-is-waited-for.md)
- [On S3, an incomplete upload of the output folder's own marker made the coordinator panic](upload-of-a-folders-marker-stops-the-coordinator.md)
- [`wait` on a mistyped store never ended, and printed nothing](wait-hangs-silently-on-a-wrong-store.md)
- [`wait` never ended if the store kept refusing it, or if the coordinator's look at the output hung](wait-outlasts-what-it-cannot-mend.md)
- [A store that had been served from a container waited for a mount on the host](store-served-in-a-container-waits-on-the-host.md)
- [`run` waited for ever if its output lay under a line of `/etc/fstab` without its disk](run-waits-for-an-outputs-missing-disk.md)
- [Without credentials for a bucket, `run` and `wait` never ended and did not say what was missing](waits-for-ever-without-credentials.md)
- [Workers never followed a coordinator again once their store had been restored or emptied](workers-ignore-a-restored-or-new-store.md)
- [Workers that returned for a paused job went to the jobs queued behind it](younger-jobs-starve-a-paused-job.md)
- [A job whose token had been deleted waited until somebody made that file by hand](deleted-token-must-be-made-by-hand.md)
- [Beside a process pool, an upload never ended and Ctrl-C stopped nothing](forked-process-holds-a-commands-pipe.md)
- [A job that only just fitted its scratch space never resumed after a loss](job-that-just-fits-never-resumes.md)
- [A migration without an output's disk stranded its jobs](migration-without-an-outputs-disk.md)
- [A Rust program that read its standard input hung its job](program-reads-the-workers-orders.md)
- [An urgent job lost its claim on workers](urgent-job-loses-its-claim-on-workers.md)
- [A migration misjudges an old job's output](migration-misjudges-an-old-jobs-output.md)
- [One very heavy edge makes `sssp --nearest` search from every source through the whole graph](one-heavy-edge-floods-the-nearest-search.md)
- [A reader's lock or checksum in an output held or failed its job](readers-lock-or-checksum-harms-a-job.md)
- [Reading a part back could hold a job for ever, or pass for a hung disk](reading-a-part-back-can-hold-a-job-for-ever.md)
- [A store and its files are known by absolute paths](store-is-known-by-its-paths.md)
- [One unreadable file in the store holds a job up without end](unreadable-file-in-the-store-holds-a-job.md)
- [A worker that keeps restarting leaves two jobs paused for ever](restarting-worker-keeps-two-jobs-paused.md)
- [A coordinator stood still while nobody read its standard error](stalled-reader-of-the-log-stops-the-leader.md)
- [Workers that regained the right to read the input did not end a job's wait](workers-are-asked-about-the-input-only-once.md)
- [A bad mount on the leader's machine holds a job](a-bad-mount-beside-the-leader-holds-a-job.md)
- [Jobs that were submitted by a former URL do not follow the store's next move](jobs-by-a-former-url-are-left-behind.md)
- [A link that broke once kept a job from the only workers that it could run on](a-link-that-broke-once-is-held-against-a-worker-for-ever.md)
- [A job waited without end if the store's disk could not read its code](bad-sector-under-a-jobs-code-or-listing.md)
- [A guess at a job's files hides their change, and the job waits without end](a-guess-at-a-jobs-files-hides-their-change.md)
- [A coordinator on another machine's mount takes the store for one that has returned](another-mount-passes-for-a-return.md)
- [An output that was put back after a later job counts as changed after a restore](an-output-that-was-put-back-is-not-recognised.md)
- [A job that cannot write its output holds up the whole queue](a-job-that-cannot-write-holds-up-the-queue.md)
- [A job that needed no link waited for the network for ever](a-job-that-needs-no-link-waits-for-the-network.md)

## Memory

- [One old job kept all later ones in memory](one-old-job-kept-all-later-ones.md)
- [Ended jobs kept their remarks in the coordinators' memory](ended-jobs-kept-their-remarks-in-memory.md)
- [A batch of small calls did not fit the memory](a-batch-of-small-calls-did-not-fit.md)
- [An interpreted vertex that was too large paused its job after a loss](an-oversized-interpreted-vertex-pauses-after-a-loss.md)
- [A lost worker failed a job whose call had fitted](a-loss-fails-a-job-whose-call-fitted.md)
- [Edges that are added in one partition take a worker past its memory limit](added-edges-pass-the-memory-limit.md)
- [The collections of one call of a Python program can pass the memory limit](collections-of-one-call-pass-the-memory-limit.md)
- [A job with a large table needed a second advice of memory](tables-need-a-second-advice.md)
- [A pair that is repeated millions of times was charged like as many distinct edges](a-repeated-pair-is-charged-like-distinct-edges.md)
- [A worker passed `--memory` while it wrote long lists of string ids](lists-of-ids-are-written-beyond-the-memory-limit.md)
- [A small Parquet file could take far more than a worker's memory](a-small-parquet-file-unpacks-beyond-the-memory-limit.md)
- [The pages of the binary took a worker beyond a small memory limit](code-pages-pass-the-memory-limit.md)
- [Workers took several times their memory while they decoded ordinary inputs](decoders-pass-the-memory-limit.md)
- [A Parquet page with a forged header can take more than a worker's memory before it is refused](forged-parquet-page-passes-the-memory-limit.md)
- [A worker passed `--memory` while it wrote long string ids](long-ids-are-written-beyond-the-memory-limit.md)
- [A call that was refused its list passed `--memory` by the binary's code](a-refused-call-passed-the-limit-by-its-code.md)
- [Tens of thousands of jobs took the leader and waiting clients past their pods' memory](many-jobs-outgrow-the-pods-memory.md)
- [A recovery took a lost worker's spilled messages into memory](recovery-took-spilled-messages-into-memory.md)
- [A worker that took over the states of a job that had to pause passed its memory limit](an-heir-passes-its-memory-limit.md)
- [The owner of many hubs took more than its memory in `wcc`, because all requests for them waited there at once](requests-for-hubs-pass-the-limit.md)
- [A worker of a job that settles took far more than its memory when its peers had several threads](settling-inbox-passes-the-limit.md)
- [A worker without scratch space passed its memory limit by the states that it held](states-that-scratch-refused-passed-the-limit.md)
- [A survivor passed its memory limit after a dozen recoveries](freed-memory-adds-up-over-recoveries.md)
- [A worker with a billion edges on scratch passed `--memory`](large-share-passes-its-memory-limit.md)
- [A hub, prepared strings or a table of seeds passed the memory limit](hubs-strings-and-seeds-pass-the-memory-limit.md)
- [Kubernetes' manifest left a worker's pod no margin](pods-had-no-margin.md)
- [The advice was too low for string ids and for a prepared graph's in-edges, and some refusals came late](advice-is-too-low-for-strings-and-prepared-graphs.md)
- [A user's binary, and checkpoints that a disk had refused, were outside the executor's budget](files-in-memory-pass-the-memory-limit.md)
- [The rows of `--each-source` took a worker beyond `--memory`](memory-that-is-not-foreseen.md)
- [Labels for a prepared graph of strings take a worker past its memory limit](labels-on-prepared-strings-pass-the-memory-limit.md)
- [A few tied paths at every vertex take `--nearest` past its memory limit](a-few-tied-paths-pass-the-memory-limit.md)
- [A recovery had no room to plan beside its checkpoint](a-recovery-has-no-room-to-plan-beside-its-checkpoint.md)

## Other broken promises

- [A restored job frees the parts that its original is writing](a-restored-job-frees-its-originals-parts.md)
- [Taking one machine back stops a job on 100 machines for 47 s](a-joiner-stops-a-wide-job-for-47-seconds.md)
- [Large jobs shared no memory within a machine](large-jobs-share-no-memory.md)
- [A sorted road graph was shuffled whole](a-sorted-road-graph-is-shuffled-whole.md)
- [One reply that ignores its range evicts a worker](one-ignored-range-evicts-a-worker.md)
- [A field called `items` failed the job](a-field-called-items-failed-the-job.md)
- [A list whose weights began late was told to leave out `--min-weight`](late-weights-are-told-to-drop-the-least-weight.md)
- [`to_spark` opened a part as if to read its rows](to-spark-opens-a-part-as-for-its-rows.md)
- [A restored job that had finished failed beside its marker](restored-job-that-had-finished-fails.md)
- [A relayed job waited for ever for links that it did not need](relayed-job-waits-for-links-that-it-does-not-need.md)
- [Four ordinary uses of objects failed an interpreted job](ordinary-objects-failed-an-interpreted-job.md)
- [`wait` failed during a restore](wait-fails-during-a-restore.md)
- [`verify` rejected right communities because of the order of the ids](verify-rejects-louvain-for-the-order-of-ids.md)
- [`to_spark` failed for JSON, nested unsigned ids and a field called `Id`](to-spark-fails-for-json-and-nested-ids.md)
- [`Harness` ran an undirected program on directed edges](the-harness-runs-an-undirected-program-one-way.md)
- [Root could not restore an emptied store](root-cannot-restore-a-store.md)
- [A restore from a bucket revived every expired job](restore-revives-expired-jobs.md)
- [A restore failed a job whose input lay in the store](restore-fails-a-job-whose-input-is-in-the-store.md)
- [Readers of an expired job stalled the leader](readers-of-an-expired-job-stall-the-leader.md)
- [A class that was defined again gave "expected State, found State"](expected-state-found-state.md)
- [The backup of a busy store filled its disk](backup-of-a-busy-store-fills-its-disk.md)
- [A backup gave up at its second short outage](backup-gives-up-at-its-second-outage.md)
- [An unchanged script was refused as other code](an-unchanged-script-was-other-code.md)
- [An interrupted interpreter finished its partition](an-interrupted-interpreter-finished-its-partition.md)
- [A CSV of names was not told of `--ids string`](a-word-among-ids-gets-no-advice.md)
- [The weight of an edge that `--without` leaves out failed the job](a-weight-that-is-left-out-fails-the-job.md)
- [A wait for a core passed for slowness, and sound workers left](a-wait-for-a-core-passes-for-slowness.md)
- [A Delta table at `abfss://` was a bad line, and one that gained its weights was told to drop them](a-table-at-abfss-is-a-bad-line.md)
- [A slow machine was moved only after it had held up all of the reading](shares-wait-for-the-last-reader.md)
- [A slow machine stayed with one partition, and held every superstep up](a-slow-machine-stays-with-one-partition.md)
- [A program with a slice could not be shipped from Python 3.14](a-slice-could-not-be-shipped.md)
- [A mistyped `--pairs` was told to give a `--source`](a-mistyped-option-is-told-to-give-another.md)
- [A local cluster refused its own job, because one of its workers was late](a-local-cluster-refuses-its-own-job.md)
- [A job that was submitted again read the top of every input file](a-resumed-job-reads-its-headers-again.md)
- [A late report of a crash cost an attempt](a-late-report-of-a-crash-costs-an-attempt.md)
- [Writes that had been overtaken stayed in the bucket](overtaken-writes-stay-in-the-bucket.md)
- [An outage between the workers evicts sound ones](an-outage-between-the-workers-evicts-sound-ones.md)
- [The first member's reports fill its link](the-first-members-reports-fill-its-link.md)
- [An upgrade fails an open job whose input is away for a moment, or has gained a file](an-upgrade-fails-a-job-whose-input-is-away.md)
- [An input in the store is not followed when it moves, or is followed to a path that the workers lack](inputs-in-a-store-are-followed-to-the-wrong-place.md)
- [A client on another mount takes an unchanged input for changed](an-input-on-another-mount-passes-for-changed.md)
- [A client on the leader's mount keeps its paths, so they depend on who leads](a-client-on-the-leaders-mount-keeps-its-paths.md)
- [A client translates to a store's former place if the user may not read that](a-client-translates-to-a-place-that-is-locked.md)
- [Tables with only one reading were refused](tables-with-one-reading-were-refused.md)
- [An empty partition of a PySpark frame is called missing](an-empty-partition-of-a-frame-is-called-missing.md)
- [A glob with a slash and a class between braces is held up by a disk that it cannot reach](intricate-glob-waits-for-an-unrelated-disk.md)
- [A job failed, and could lose `_SUCCESS`, if a reader had worked in its whole output before it was done](marker-taken-from-a-whole-output.md)
- [An input that was named through a link was refused although all of its disks were mounted](input-through-a-link-waits-for-a-mounted-disk.md)
- [Writers that got SIGTERM together were broken off after 7 seconds](writers-with-notice-are-broken-off.md)
- [A glob with a slash between braces was refused for a disk that it could not reach](brace-glob-is-refused-for-an-unrelated-disk.md)
- [A `job_id=` that was no string raised `TypeError`, and left its job running](job-id-that-is-no-string.md)
- [On Slurm, workers got the memory of the batch job that had called `sbatch`](slurm-inherited-memory.md)
- [The same `run` did not resume its job on a machine with another number of cores](same-run-is-refused-on-other-cores.md)
- [A stream that failed was reported as a store that does not answer, and Ctrl-C in one as a wrong call](failed-stream-is-blamed-on-the-store.md)
- [Three new checks of input refused good edges](checks-of-input-refuse-good-tables.md)
- [Of two machines that could not reach each other, the larger was evicted](the-larger-of-two-machines-is-evicted.md)
- [An input that had crashed its listing was listed a second time](input-that-crashes-its-listing-is-listed-twice.md)
- [A new leader did not count the supersteps that a late move had undone](late-move-under-a-new-leader-counts-no-rollback.md)
- [A line of `/etc/fstab` without its disk stopped stores that were in no danger](missing-mount-stops-stores-that-are-not-on-it.md)
- [The claim of a job that a restore had forgotten was refused with advice that could not work](claim-of-a-forgotten-job-gives-useless-advice.md)
- [A new leader failed a job as too large for the cluster before the workers had found it](new-leader-fails-a-job-before-its-workers-find-it.md)
- [One weight that was no number stopped `generate --base`](one-bad-weight-stops-generate.md)
- [A list of Arrow's durations was refused](listed-arrow-durations-are-refused.md)
- [A store named by a `file://` URL with `..` was refused](file-url-with-dots-is-refused-as-a-store.md)
- [A backup of a busy store could have a hole in its log](backup-of-a-busy-store-has-a-hole.md)
- [A new leader failed a queued job, since it did not know that the cluster had grown](new-leader-forgets-that-the-cluster-has-grown.md)
- [Ctrl-C in Python after the commit left the job's temporary files in the store](ctrl-c-after-the-commit-leaves-the-tables.md)
- [Python said that no job was started if its id began with a dash](job-id-with-a-dash-is-taken-for-an-option.md)
- [A job showed as paused for a move that waited for the store, although its members computed on](a-move-that-awaits-saved-files-shows-a-pause.md)
- [A notice that came while a move was being logged made the move redo a superstep](a-further-notice-spoils-a-move-that-is-being-logged.md)
- [A deposed leader that could not reach the store showed a running job as paused, without a word of doubt](a-deposed-leader-shows-a-running-job-as-paused.md)
- [A job's seconds lacked the time that the log took to accept it](a-jobs-age-lacks-the-time-of-its-submission.md)
- [A change of leader made a paused or queued job lose the time that it had waited](a-new-leader-forgets-a-jobs-age.md)
- [Members that had lost their leader computed on while the job showed as paused](a-paused-job-advances-without-its-leader.md)
- [A rollout on Kubernetes could stop the leader while its only standby was still reading a long log](a-rollout-outruns-a-long-log.md)
- [A worker on a busy machine took longer than 20 s to exit after SIGTERM](a-worker-outlasts-its-grace.md)
- [A job that ended just after a takeover reported only a part of its age](age-is-lost-just-after-a-takeover.md)
- [A job's age stopped before the job ended](age-leaves-out-the-cleaning-up.md)
- [`az://` did not work with the variables of Azure's own tools](azures-usual-variables-are-not-read.md)
- [A sound machine that had the most to send in a recovery was evicted as slow](busy-machine-is-evicted-as-slow.md)
- [A job that was cancelled while its commit was stuck could have parts in its output](cancelled-commit-leaves-parts.md)
- [Closing a large scratch file could make a sound worker seem unfit](closing-a-large-scratch-file-looks-like-a-hang.md)
- [Ctrl-C just as the submission started left the job running](ctrl-c-as-submit-starts-leaves-the-job-running.md)
- [Under Google's limit on changes to one object, `doctor` called a sound store broken and no coordinator started](doctor-fails-under-googles-limit-on-one-object.md)
- [A job that was done was shown as failed once the log had lost the entries of its end](done-job-fails-when-the-log-loses-its-end.md)
- [An exception in a combiner or in `along_edge` aborted the executor while a vertex was sending](exception-in-a-combiner-aborts-the-executor.md)
- [A store that was full was now and then said to be slow](full-store-is-called-slow.md)
- [On a busy machine the guard could charge a call with what its thread did afterwards](guard-charged-a-call-with-later-work.md)
- [150,000 sources raised a bare `OSError` in Python](many-sources-raise-a-bare-error.md)
- [In a bucket, the marker of a subfolder was read as an empty file](marker-of-a-subfolder-is-read-as-a-file.md)
- [Members that shared their cores were slow to report an outage](outage-makes-members-queue-for-cores.md)
- [A disk that vanished during a publication left empty folders in its mount point](publication-litters-a-bare-mount-point.md)
- [The Python client ignored bucket settings that the command follows](python-client-ignores-the-buckets-settings.md)
- [A Python job that was queued during an upgrade failed for want of its code](queued-program-is-lost-in-an-upgrade.md)
- [A disk that turned read-only for a moment failed a job that was about to start](read-only-moment-fails-a-new-job.md)
- [After a restore, a job that was done failed if its output's disk was mounted late](receipt-is-looked-for-only-once.md)
- [After the store was put back to a copy from the same attempt, the leader logged files that the restore had wiped](restored-store-logs-wiped-files.md)
- [On a wide cluster, resumable uploads passed the bounds on a report's size and on the store's requests](resumable-uploads-flooded-a-wide-cluster.md)
- [On S3, the right to read and list exactly the input folder was not enough](right-to-read-a-folder-is-not-enough.md)
- [The history and the count of redone supersteps disagreed about where a rollback began](rollback-history-disagrees.md)
- [On S3 Express, the listing of uploads was signed with one key and carried the token of another](s3-express-listing-is-missigned.md)
- [A short file was refused for a zstd window that it would never have filled](short-file-is-refused-for-its-zstd-window.md)
- [SIGTERM just after its start killed a coordinator or a worker, and one that came blocked was never heard](sigterm-at-the-start-kills-the-process.md)
- [A worker that got SIGTERM near the end was not let finish its parts](sigterm-near-the-end-costs-a-rollback.md)
- [SIGTERM while its handler was being installed killed the process, or was lost](sigterm-while-the-handler-is-installed.md)
- [On a wide job, a worker that was cut off could cost a second attempt before it was evicted](silent-link-taken-for-reset-on-wide-job.md)
- [A job outlived the cancellation of a batch job that was waiting after a requeue](slurm-cancelled-while-pending.md)
- [A batch job whose coordinators started late left an abandoned job running](slurm-late-coordinator-cancels-nothing.md)
- [A job that its user had named outlived the cancellation of its waiting batch job](slurm-named-job-outlives-scancel.md)
- [A sound worker was evicted in place of a machine that lost many packets](sound-worker-is-evicted-beside-a-lossy-machine.md)
- [The status listed donors among a job's workers](status-listed-donors-among-a-jobs-workers.md)
- [The status named a checkpoint on the peers whose copies had given way to messages](status-named-a-checkpoint-that-had-been-shed.md)
- [A submission left a stray entry in a bucket that had been emptied under its leader, and no coordinator would use it](submission-spoils-an-emptied-bucket.md)
- [A member that only waited for a core was accused of silence](tests-of-relays-starve.md)
- [`doctor` cannot check the workers of a paused job](the-doctor-cannot-check-a-paused-jobs-workers.md)
- [With a standby, an inherited job's failure waited far longer than 15 minutes](standby-prolongs-the-wait-of-a-failure.md)
- [A connection that closed at the leader's end alone cost a sound worker and a rollback](unheard-close-costs-a-sound-worker.md)
- [Members that were cut off from the leader could leave an upload behind after their job had ended](upload-left-by-a-cut-off-worker.md)
- [On Azure, one worker whose clock was over 15 minutes off failed the job](wrong-clock-fails-a-job-on-azure.md)
- [A new leader exceeded the measured bound on transfers](a-new-leader-exceeds-the-measured-bound.md)
- [The advice of a refusal left out threads and in-edges](advice-leaves-out-threads-and-in-edges.md)
- [An array's item could not be sought in a parameter's set](arrays-item-was-refused-before-a-parameters-set.md)
- [A user's broken link in `jobs/` stops a coordinator that finds no beacon](broken-link-in-the-store-stops-a-first-coordinator.md)
- [A broken link that is no input failed the job](broken-link-that-is-no-input-failed-the-job.md)
- [Closing one connection sent later jobs to local processes](closing-a-connection-drops-another.md)
- [A `Counter` of an array's items crashed the job](counter-of-an-arrays-items-crashed-the-job.md)
- [Damage to spilled messages fails the job, and is blamed on its program](damaged-spill-is-blamed-on-the-program.md)
- [What Spark, R and NumPy write by default was refused](default-text-of-spark-r-and-numpy-was-refused.md)
- [Dividing by NumPy's zero failed the job](dividing-by-numpys-zero-failed-the-job.md)
- [A job that was done failed after a restore, if its output had changed or its disk had no extended attributes](done-job-fails-after-a-restore-without-a-receipt.md)
- [A store that was slow for everybody got sound workers evicted](erratic-store-evicts-sound-workers.md)
- [A command that ended while it listed an input left a process behind for a moment](failed-run-leaves-its-inspector.md)
- [Rust's `Harness` differs from the engine](harness-differs-from-the-engine.md)
- [Rust's `Harness` panics if a message is dropped in a superstep that changes the graph](harness-panics-on-a-dropped-message-beside-a-change.md)
- [A hidden key such as `_logs//a` failed the listing of an input folder in a bucket](hidden-odd-key-fails-a-folders-listing.md)
- [A job that ended while the leader lacked the output's disk left its claim, staging and token](job-that-ends-without-its-disk-leaves-its-claim.md)
- [A job that waited for its input held an urgent one up, and a path could hide a hung mount](job-without-its-input-holds-an-urgent-one-up.md)
- [Sixteen lines on large matrices overflowed a thread's stack](large-arrays-overflowed-a-threads-stack.md)
- [A lost worker's late files stayed beside an output in a bucket](lost-worker-leaves-files-beside-an-output.md)
- [The methods of a constant array or record were refused](methods-of-constant-arrays-were-refused.md)
- [Ordinary partitions by time, and a padded comment, were refused](ordinary-partitions-were-refused.md)
- [A part without rows or without weights failed its folder](part-without-rows-or-weights-failed-its-folder.md)
- [A program's own failure showed a rounded id](programs-failure-rounded-an-id.md)
- [A seed that was repeated with its weight failed the job](repeated-seed-failed-the-job.md)
- [The report of `run` called a job failed that was done or still open](report-of-run-called-a-live-job-failed.md)
- [A retry hid a failure from the alert](retry-hid-a-failure-from-the-alert.md)
- [A vertex that sends to its neighbours twice fails a job that has the advised memory](second-broadcast-needs-memory-that-is-not-admitted.md)
- [A shallow clone of a Delta table failed for a file that does not exist](shallow-clone-is-not-found.md)
- [The files of a Delta or Iceberg table were not found](snapshot-files-are-not-found.md)
- [Sound files were called damaged](sound-files-were-called-damaged.md)
- [A constant `numpy.matrix`, or a record's subclass with an annotation, raised a bare `ValueError`](subclasses-of-arrays-and-records-raised-a-bare-error.md)
- [`sum(messages)` kept a copy of every array until the call ended](sum-of-arrays-kept-every-message.md)
- [Seeds in Parquet without an ending were refused](tables-beside-the-edges-had-their-own-reader.md)
- [Python called a job's text output empty](text-output-is-called-empty.md)
- [`to_spark` failed on a Spark cluster for unsigned columns](to-spark-fails-for-unsigned-columns.md)
- [Each job left its token in a sticky folder if its submitter was not the cluster's user](token-of-another-user-stays-in-a-sticky-folder.md)
- [A wait with a timeout gave up in an outage](wait-with-a-timeout-gives-up.md)
- [The manual's backup onto a full disk ends as if it were whole](a-backup-onto-a-full-disk-passes-for-whole.md)
- [A broken link in the store stops the retention](a-broken-link-in-the-store-stops-the-retention.md)
- [A checkpoint that members took while their attempt was being replaced was abandoned](a-checkpoint-of-a-replaced-attempt-is-abandoned.md)
- [A checkpoint that was being synced as the executors died was passed over](a-checkpoint-that-is-being-synced-is-passed-over.md)
- [A copy on another file system passes for its store if their inode numbers agree](a-copy-with-the-same-inode-passes-for-its-store.md)
- [A hand-over had only one try](a-hand-over-has-one-try.md)
- [A partition was resolved one pair of workers at a time](a-partition-is-resolved-one-pair-at-a-time.md)
- [A pod with an address of IPv6 cannot be called](a-pod-with-an-ipv6-address-cannot-be-called.md)
- [A batch job that is repeated with `--retry` cancels its job and starts over](a-repeated-batch-job-starts-over.md)
- [A worker was lost if the replacement of its stalled connection stalled too](a-stalled-replacement-connection-loses-the-worker.md)
- [`store adopt` misses a live coordinator with a long failure timeout](adopt-misses-a-live-coordinator.md)
- [An alias retires the cluster's own URL, so a restore there is refused](an-alias-retires-the-clusters-own-url.md)
- [An uncompiled run refuses 2.0 as the initial value of an int](an-uncompiled-run-refuses-a-whole-float-as-initial-value.md)
- [The doctor and the readiness probe pass a cluster that is not well](checks-pass-a-cluster-that-is-not-well.md)
- [Decisions went by the words of a message](decisions-go-by-the-words-of-a-message.md)
- [A Delta table is refused for a partition that can hold no weight](delta-partitions-that-hold-no-weight-are-refused.md)
- [The doctor passes a worker that nobody can dial](doctor-passes-a-worker-whose-port-is-closed.md)
- [`wcc --initial` refuses an empty Delta table and a prepared graph](earlier-labels-are-refused-beside-some-inputs.md)
- [Small spares, or another program's files, failed a job that fitted](faults-of-others-fail-a-job.md)
- [A job that other files had left short-handed failed once they had gone](a-short-handed-job-fails-once-other-files-have-gone.md)
- [Transfers of fragments ignored the failure timeout](fragments-ignore-the-failure-timeout.md)
- [A dictionary of NumPy's 32-bit floats is no longer taken as initial values](initial-values-of-32-bits-are-refused.md)
- [A job shows as paused while its next attempt is on its way to the log](job-shows-as-paused-before-its-next-attempt.md)
- [A spare that joined late cost a job all the work that it could not save](joining-spare-rolls-back-a-job-that-cannot-save.md)
- [A migration changes what a job asked for](migration-changes-what-a-job-asked-for.md)
- [One worker that could not reach a smaller machine got that whole machine evicted](one-worker-gets-a-smaller-machine-evicted.md)
- [`numpy.outer` of the `sum` of no arrays fails the job](outer-product-of-the-sum-of-no-arrays-fails-the-job.md)
- [A part that was deleted just before the marker passed for taken by a reader](part-deleted-just-before-the-marker-passes-for-taken.md)
- [Faults that were not the job's own failed it](passing-faults-still-fail-some-jobs.md)
- [A job that was only polled lost its result, and a `Job` could not be pickled](polled-job-loses-its-result.md)
- [After a restart of everything, a job waited long for a machine that it did not need](restart-without-one-machine-waits-long.md)
- [A restore by `tar` fails Python's jobs and disowns their results](restore-by-tar-fails-pythons-jobs.md)
- [A restore brings a leaked secret back](restore-revives-a-replaced-secret.md)
- [Root's commands lock a group out of a store whose folder is root's](root-locks-a-group-out-of-its-store.md)
- [Root's commands break a store that belongs to another user](roots-commands-break-another-users-store.md)
- [`scancel` of a batch job that does not run leaves its job open](scancel-leaves-a-job-open.md)
- [Slurm's workers get neither a scratch folder nor a zone](slurms-workers-get-no-scratch-or-zone.md)
- [Sound edges are refused for a word in their file's name, or for comments that are numbers](sound-edges-are-refused-for-a-name-or-a-comment.md)
- [`to_spark` failed for a folder named `[x]:y`](spark-cannot-read-a-folder-with-a-colon-and-a-bracket.md)
- [A timestamp of Spark's cannot be a property](sparks-timestamps-are-no-properties.md)
- [The status did not say which losses its checkpoint survives](status-does-not-say-what-a-checkpoint-survives.md)
- [`sum(items, 0.5)` did not compile](sum-refuses-a-start-without-its-name.md)
- [Every table of deltalake 1.2 on a disk, and of PyIceberg 0.9, fails](tables-of-older-libraries-fail.md)
- [A Delta or Iceberg table served only as the edges, and not by a `file://` URL](tables-serve-only-as-edges.md)
- [A title above a table of vertices was blamed on pandas' index](title-above-vertices-is-blamed-on-an-index.md)
- [A job that waits for its lost disks holds up the whole queue](wait-for-lost-disks-holds-up-the-queue.md)
- [A process without a free descriptor said that its store was gone](want-of-open-files-was-called-a-lost-store.md)
- [A migration vouches for an output of the first release that has changed since](migration-vouches-for-a-changed-output.md)
- [Root's doctor passes a store that every user can write to](roots-doctor-passes-a-store-that-all-can-write.md)
- [Two workers that shared a very small scratch disk could try to load for ever](workers-that-share-a-small-disk-never-finish-loading.md)
- [A `chown` that changes nothing fails a job that starts over](a-chown-fails-a-job-that-starts-over.md)
- [A folder that came just after it was sought was not held](a-folder-that-comes-late-is-not-held.md)
- [R's file of the one seed `1e+05` is refused](a-lone-seed-of-r-is-refused.md)
- [The record of many files' change times fills an executor's memory](evidence-of-many-files-fills-an-executor.md)
- [A job that cannot save keeps an urgent one from starting](job-that-cannot-save-starves-an-urgent-one.md)
- [Searches were charged for lists that no vertex had](searches-are-charged-for-every-vertex.md)
- [Sound folders are refused for the names of their files and partitions](sound-folders-are-refused-for-their-names.md)
- [Each new leader began the wait for a checkpoint again](a-new-leader-begins-the-waits-again.md)
- [A program that raised in a long job was tried three times or more](a-newer-checkpoint-earns-a-third-try.md)
- [In an adopted copy, a job that is done by its receipt is called out of date](a-receipt-names-the-input-of-the-original.md)
- [An alias keeps the URL of a bucket that has been deleted](an-alias-keeps-the-url-of-a-deleted-bucket.md)
- [A cluster on a copy of the store can still make the live job fail](copy-can-still-fail-the-live-job.md)
- [Five checks would have passed over a fault](five-checks-could-not-fail.md)
- [A graph from Java's WebGraph was refused for the spelling of its flags](javas-flags-of-a-webgraph-are-refused.md)
- [Sound machines were evicted because the job had filled their links](machines-are-evicted-for-the-jobs-own-traffic.md)
- [A migrated backup published a job that the live cluster had cancelled](migrated-backup-runs-a-cancelled-job.md)
- [One odd key failed every listing of its folder in a bucket](odd-key-fails-a-buckets-listing.md)
- [Time in the queue counts as work that is at stake](queued-time-counts-as-work.md)
- [Searches that only just fit can lack memory after a recovery](searches-that-just-fit-pause-after-a-recovery.md)
- [The manual's backup can be open to all, or miss that the log has grown](the-manuals-backup-is-open-or-does-not-fit.md)
- [The retention never removes tables of seeds and targets](the-retention-leaves-seeds-and-targets.md)
- [A job that killed its workers held up the queue, and an unreadable file cost sound workers](two-faults-are-laid-at-the-wrong-door.md)
- [An alias takes a bucket that it may not read for a deleted one](a-denied-bucket-is-retired.md)
- [A held job of an earlier release hangs its submitter, or is cancelled with its parts in place](held-jobs-of-earlier-releases.md)
- [A glob was refused for a table that it does not read](a-glob-is-refused-for-a-table-that-it-does-not-read.md)
- [A job that cannot be paused passes an urgent one](a-job-that-cannot-be-paused-passes-an-urgent-one.md)
- [A checkpoint from before a crash made the job forget that crash](a-late-checkpoint-excuses-a-crash.md)
- [A Delta merge that added a column passed for damage](a-merge-that-adds-a-column-passes-for-damage.md)
- [A job that was resumed in a copy can be cancelled there after the original has finished it](a-resumed-copy-cancels-a-finished-job.md)
- [A worker on a full link gave up the connection that the leader had just gone over to](a-slow-replacement-loses-a-sound-worker.md)
- [Beside a standby, a committed job that its storage refused could not be cancelled after 15 minutes](a-standby-delays-the-cancelling-of-a-refused-commit.md)
- [With an older deltalake, a table failed if its paths needed escapes](escapes-in-the-paths-of-an-older-deltalake.md)
- [A client names its files by the leader's alias, which the workers do not see](a-client-sends-files-to-the-leaders-alias.md)
- [Another program's part passes for a reader's file, and the job is done without a marker](a-further-part-passes-for-a-readers-file.md)
- [Every start of a coordinator reads an output once for each earlier job in its folder](every-start-reads-an-output-for-each-earlier-job.md)
- [Some categorical columns of durations were refused](some-categories-of-durations-are-refused.md)
- [`run` started too few workers for an open job with a small input](run-starts-too-few-workers-for-an-open-job.md)
- [A job whose own pages filled a shared scratch disk waited instead of failing](pages-that-fill-a-shared-disk-pause-the-job.md)
- [The status could name one superstep too many if every process restarted at the end](the-status-can-name-a-superstep-too-many.md)

## Tests

- [The simulator refused a rollback to a checkpoint that was still on its way to the store](simulator-refused-a-checkpoint-on-its-way-to-the-store.md)
- [The test of kills during a move raced the end of its job](test-of-kills-in-a-move-races-the-end-of-its-job.md)
- [The test of a rollout on Kubernetes expected a rollback](test-of-a-rollout-expects-a-rollback.md)
- [The audit excused rollbacks, moves and freezes that it should have reported, and never dealt several kinds of fault](audit-excused-too-much.md)
- [A test could freeze the coordinator before it had told the members to stop](test-froze-the-coordinator-before-its-order-to-stop.md)
- [The test of a lost owner and holder missed a checkpoint that was logged late](test-of-a-lost-holder-misses-a-late-checkpoint.md)
- [Tests on Slurm lost a port before its daemon had started, or named an end time that had just passed](tests-on-slurm-race-for-a-port-and-a-second.md)
- [The test of a lost Slurm node sometimes ended the watcher too](test-of-a-lost-slurm-node-races.md)
- [The test of a rollout on Kubernetes raced the end of its job](test-of-a-rollout-races-the-end-of-its-job.md)
- [The test of a slow worker sometimes froze it instead](test-of-a-slow-worker-freezes-it.md)
- [The test of copies on scratch could lose its worker when the store was ahead](test-of-copies-on-scratch-races-an-upload.md)
- [The test of interrupted uploads often made a worker look faulty](test-of-interrupted-uploads-convicts-a-worker.md)
- [The test of a loss in the middle of a copy sometimes found its job already writing](test-of-loss-in-a-copy-races.md)
- [The tests of replaced connections counted them at the wrong end](test-of-replaced-connections-counts-at-the-wrong-end.md)
- [The test of a whole attempt that wakes sometimes let its later job end first](test-of-sleepers-races-a-later-job.md)
- [The test of a slow link failed when the slow machine left by a move](test-of-slow-link-expects-rollback.md)
- [The test of short jobs on the default schedule let its job end before the third copy](test-of-the-default-schedule-pauses-too-soon.md)
- [The tests of incremental checkpoints passed although the job started over](tests-of-incremental-checkpoints-miss-a-start-over.md)
- [Two tests of joiners took a slow job for a hang](tests-of-joiners-outlast-one-wait.md)
- [Tests of links froze each other's members, because they shared one process](tests-of-links-freeze-each-other.md)
- [The tests of outages sometimes counted an attempt that came before the outage](tests-of-outages-count-two-deaths-as-one.md)
- [The tests of relief did not slow their worker down on an overloaded host](tests-of-relief-miss-their-fault.md)
- [Two tests of small scratch disks passed where no such disk could be made](tests-of-small-scratch-disks-pass-without-one.md)
- [On two cores the fault tests ran so many clusters at once that they starved](tests-starve-each-other-on-two-cores.md)
- [Fault tests starved each other when the host gave CI only part of its cores](tests-starve-each-other.md)
- [Several tests had lost cases or bounds](tests-that-were-loosened.md)
- [The simulator excused any rollback after two losses or any damage](the-simulator-excused-any-two-losses.md)
- [The simulator blamed a leader for not counting a worker that joined after its decision](the-simulator-judged-a-failure-by-later-workers.md)
- [The simulator blamed a leader for letting go of leavers that had handed on a newer checkpoint](the-simulator-overlooked-a-newer-checkpoint.md)
- [Three fresh seeds failed through faults of the simulator](three-fresh-seeds-fail-the-simulators-own-checks.md)
- [Three tests took a slow host for a hang](three-tests-depend-on-the-hosts-speed.md)
- [The simulator's seeds missed two of the planted bugs](two-planted-bugs-were-missed.md)
- [The simulator excused workers with notice that a paused job let go unsaved](simulator-excused-unsaved-leavers.md)
- [One reported retraction excused any run of changes to an output in the audit](audit-excuses-many-losses-by-one-retraction.md)
- [The audit passed promises that it had not tested, and crashed on a job without a report](audit-passes-what-it-has-not-tested.md)
- [Most spools stayed on a disk that another writer had filled](spools-stay-on-a-full-disk.md)
- [A test's count of connections missed those that were being replaced](a-count-of-connections-misses-those-that-are-replaced.md)
- [A test took a job's first checkpoint for proof that it was running](a-test-takes-a-first-checkpoint-for-a-running-job.md)
- [A watcher's `srun` outlived its batch job](a-watchers-srun-outlives-its-batch-job.md)
- [Four tests of storage needed their jobs to be quick](four-tests-of-storage-need-a-quick-job.md)
