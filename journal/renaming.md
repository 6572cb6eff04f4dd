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

Four groups remain, and the script lists them with their reasons: their types name each other. Three are small. The fourth is the simulator's world with its processes and checks, about 30 files.
Breaking that would take events between the world and the checks, and was not tried.

## Duplicates

Of 306 pairs of places that share six lines, 285 are alike only in shape. The other 21 were read. The options of five tests' meshes became one function. The rest are lists of fields or parameters, the migration's frozen copies
of old types, the required items of a trait, and a few lines that set a test up.
