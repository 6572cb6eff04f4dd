# The field's words, and no cycles of imports

**Problem.** A reader who knew Pregel could not search the code for the words of the field, and 32 groups of files imported each other, the largest of 51 files.

## The words

Older pages of this journal use the words on the left.

| Before | Now |
|---|---|
| slot; the folder `slots` | mirror; `dense` |
| busy and quiet superstep | dense and sparse superstep |
| inflow, outflow, outlet, junction, tray | receive map, send map, send index, relay buffer, pooled buffer |
| district, exit, limit, stride, front, desk | subgraph, ghost, threshold, delta, frontier, `SettlingHost` |
| parcel, letter; mail | batch; messages |
| the engine's note and tally | `StepReport`, `GlobalState` |
| chore, stint, `Traits` | `CallScope`, `ComputeScope`, `ProgramInfo` |
| cuts, names, grouping | partitioning, original ids, renumbering method |
| post | all-to-all in the executor, supervisor in the worker, mailboxes in the harness |
| seat, team, roster, staffing, prospects | member, worker set, assignment, placement, `Placer` |
| witness | observer of a peer, checker of an input. Only the upload on S3, whose name is stored, is still a witness |
| patience, trouble, duty, wish, sleeper | timeout, failure, job directive, permit request, zombie |
| historian, shelf, stranded, presence | history recorder, history store, unreachable files, election |
| line, lobby, door, manners, leg, deal | control channel, acceptor, event sender, middleware, hop, assign |

**How.** Others were changing the code all day, so renaming by hand would have conflicted everywhere. A script renamed each sense of a word within its own folders, in names, comments and paths, and was replayed on the newest code.
Renaming a variable can shadow another and still compile, so the script listed each function in which two names became one. Of nine, one would have changed behaviour: `patience` and `timeout` in the detector of silence.

**What stayed.** Users know *settle*, *strict*, *survey*, *checkup*, *beacon*, `Datum` and `Fold`. The log stores `tally`, and through serde still `roster` and `seats`. *Shard*, *stripe*, *home* and *ledger* are defined where they are used.
The rounds of `net` still end with a *note*. One field of a debug line changed from `trouble` to `failure`.

About 80 types were renamed, most because their crate had another of that name. Names that recur only in different crates, such as `Error` and `Event`, were left.

## The cycles

`scripts/check-imports` follows each name to the file that defines it, so a child that uses what its `mod.rs` defines closes a cycle too. Nearly every cycle went when the shared type or function got a file of its own.
That costs some files of about ten lines, and puts a few structs apart from their methods. The check reads paths and not types, so it does not see a call of a method.

Four groups were excepted at first, because their types name each other. The script now allows none.

| Group | How it went |
|---|---|
| The simulator, 29 files | Processes and connections name the world through two small traits. The checks' account is plain data in `facts`, which the world holds, and their rules lie above the world |
| `program`, 7 files | `Program` takes `Vertex<Self>`, which uses `Program::Value`, and no public interface could change. So the trait and those types' definitions share one file, and their methods stay in the others |
| `native`, 2 files | The callbacks' frame is generic over its program |
| The executor's member, 2 files | The control channel holds only an attempt's plan and links, and the loop over attempts makes each `Assignment` |

The guess that the simulator would need events between the world and the checks was wrong. In each of 21 suites, five seeds gave the same trace before and after, and 40 more the same coverage. The wide suites were not compared.
A first version freed an `Assignment` as soon as its attempt returned. Other threads hold weak references to it, so it again lasts until the next attempt.

## The largest files

`sim/scenario.rs` both defined scenarios and drew them, and is now two files. Three files still have about 650 lines. `engine/spill/pager.rs` is one cache, and 150 of its lines are tests.
`control/job/mod.rs` calls a job's parts in order, and `control/job/attempt/mod.rs` holds what an attempt's members report and are told. Those two were being changed for other reasons, and were not split.
The first could give `step_attempt` and `step_moves` a file of their own.

## Duplicates

Of 306 pairs of places that share six lines, 285 are alike only in shape. The other 21 were read. The options of five tests' meshes became one function. The rest are lists of fields or parameters, the migration's frozen copies
of old types, the required items of a trait, and a few lines that set a test up.
A later search found 17 pairs that are alike to the letter. Those in the programs, the options, the spools and the readers were read again, and are of these kinds.
