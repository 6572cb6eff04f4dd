# Reading five core files cold

**Problem.** Authors cannot tell which of their words a newcomer lacks. So a reader who knew Pregel and Rust, but not this project, read the README, the tutorial,
the architecture page and five files at `a7213653`, and tried to explain each. **The reader was a language model,** and there was one reading, so a person may stumble elsewhere.

Each file's opening comment was enough to say what it is for. The tables have what the file itself did not explain. The answers come from the code around it. The names are those from before [the renaming](renaming.md).

## `control/src/job/mod.rs`

| What was unclear | Proposal |
|---|---|
| `roll_call`, `recognition`, `unsaved` and `holdup` do not say what they hold. | Name them `saved_file_check`, `receipt_check`, `checkpoint_obstacle` and `stall_explainer`. |
| A *checkup* and a *permit* are never introduced. | "A checkup is the job that `lockstep doctor` submits." "A permit lets a worker transfer saved state to or from the store." |
| What does a job wish for in `wishes`? | Name it `permit_requests`. |
| Is a *seat*, a *roster* or a *team* something other than members? Why *ledger* beside *log*? | Use *member* and *assignment*. "The ledger is the state that results from applying the log." |
| `step` mixes deciding with showing, and does not say which calls must keep their order. | Split it into `decide`, `update_status` and `make_entry`. |
| `is_unheard` and `noted` in `follow` seem to affect recovery. | "This leader may not have seen how far the attempt came. The history and the workers' disks tell, so that redone supersteps are counted." |
| `Monitor::preempt` is also called when no other job is involved. | Name it `end_for_reassignment`. |

## `control/src/job/durability/mod.rs`

This was the hardest file, and `choose` the one function that could not be explained at all.

| What was unclear | Proposal |
|---|---|
| `choose` compares `choice`, `expected`, `newest` and `levels.local`, and `stake` is both a function and a time. | Split it into `newest_readable`, `redo_time` and `reason_to_wait`. |
| How does *release* differ from *shed*? | "To release a checkpoint is to let all workers delete it for good. To shed one is to delete one worker's files of it." |
| `Hurry`, `Absentees`, `brief` and `measure` give no hint. | Name them `IntervalLimit`, `HolderWait`, `update_attempt` and `update_levels`. |
| `tolerance` reads as PageRank's option. | Name it `tolerated_machine_losses`. |
| `proposed` holds options, and many lines compare options. | "`None` is the job's start, and sorts before every checkpoint." |
| `record.ancestor_of(name).is_none()` hides its meaning. | Add `record.has_abandoned(name)`. |
| `least_useful` sorts by an array of booleans. | "The uses are in falling order of importance, and `false` sorts first." |

## `control/src/scheduler.rs`

The policy could be explained from the opening comment alone, because that names the known technique first.

| What was unclear | Proposal |
|---|---|
| Why does `schedule` pass `u64::MAX`? | "A job that started now would have passed every waiting one." |
| Why does `victims.is_none()` allow backfill? | "A job that cannot get its workers yet lets later ones use the free ones." |
| `Turn` and `Release` mean other things in `net` and `durability`. | Name them `QueuePosition` and `Preemption`. |
| "Counted on, but is not offered" does not say by whom. | "A worker that has been silent of late counts when testing whether a job fits, but no job may take it." |

## `engine/src/strict/mod.rs`

| What was unclear | Proposal |
|---|---|
| The manual's *mirror* is a *slot* here, while *mirror* here is only for in-edges. | Say so at the top, and name `from_mirrors` `along_in_edges`. |
| *Rows* are edges in the opening comment, and groups of workers in `exchange`. | Name the latter `notes_by_worker_row`. |
| *Shard*, *outlet*, *tray* and *busy* are not introduced. | "A shard is a partition with its vertices and routing." Use `SendIndex`, `InboxPool` and *dense*. |
| `Chore::Data.run`, `Stint` and `Watched` look like scheduling. | "These only record that a thread is in the user's code, for the watchdog and for the report of a panic." |
| `round.turn` and `crossing` hide the barrier. | "The first hop ends within the row. The second crosses rows, and its end is the barrier." |
| `settings.index.is_ok()` looks like an ignored error. | Add `settings.has_memory_for_index()`. |
| `only_broadcast` gives no purpose. | Add "Only then can a checkpoint leave the inboxes out." |

## `executor/src/load/mod.rs`

| What was unclear | Proposal |
|---|---|
| The first sentence relies on *spools*. | "A spool is a split's parsed edges, cached on scratch." |
| `names` and `strings` sound alike, and `cuts` suggests edges that cross. | Name the first `original_ids`, and the last `partitioning`. |
| `Numbering`, `renumbering`, `Grouping` and `StringNumbers` are hard to tell apart. | Name `Grouping` `RenumberingMethod`, and `prospect` `choose_method`. |
| Who are the `holders`, and what is adopted? | "Holders are the peers that keep copies of this member's partitions. To adopt a copy is to decode it for use." |
| `agree_on_survey` ends by surveying again. | "The renumbering was given up, so a survey of the new ids is useless." |
| `returning_holes` reads as a return value. | Name it `while_trimming_heap`. |
| "How many the graph is known to be needed for" lacks its noun. | "The job is known to take this many supersteps, which decides whether renumbering pays." |

## What became of them

All were applied, some under other names: a *team* is a `WorkerSet`, `Trays` a `BufferPool` and `holdup` a `stall`, and every *slot* is now a mirror. *Row* still has two meanings, but
`strict/mod.rs` says *worker row* for the second.

An unknown word sent the reader to its definition, but a known word with a second meaning misled without warning.

## A second reading, after the renaming

Another language model, which had written none of them, read the tutorial, the page on how it works and five files at `eb68ab41`. It made the changes below itself, and nobody has read those cold.

| Where | What could not be explained back | Change |
|---|---|---|
| Tutorial | "A job pauses only if fewer than half of its workers remain", although it also pauses for its store | The claim is narrower |
| How it works | The glossary's attempt ends with a move, but the status's does not | The glossary says both |
| | *Link*, *orders*, *requests*, *the last checkpoint* and *the log* came before their explanations | Each is introduced, linked or moved to `INTERNALS.md` |
| `job/succession.rs` | The diagram's *place* and *yielded*; *stalled*; the unit of `TIMEOUTS`; `stake`; what `falls_back` falls back to | The opening defines them, and the last two are `time_since` and `uses_last_footprint` |
| `scheduler.rs` | Why a *checkup* is special in five places; which arm is the table's first row | Each has a sentence. The policy itself was clear |
| `durability/resumption.rs` | `reason_to_wait`, whose six booleans did not say what is waited for | The opening lists the three waits, and two booleans have names that say what they compare |
| `strict/mod.rs` | *Broadcast*, which is not the public `Broadcast`; *block*; `rows` for reports; what *work* is for; the mask | They are defined, and the reports are `reports` |
| `dense/mod.rs` | Its one paragraph used *row*, *stripe* and *bins* unexplained | It defines them, and numbers the five steps |
| `executor/attempt.rs` | The order of the tasks; two things called *plan*; `holdings`, `note` and `has_settled` | The opening gives the order and the terms |

`reason_to_wait` is still the densest function. Its conditions were not changed.
