# The code's structure

The finished code was read as a newcomer would read it, along two ways through the system, and rearranged wherever the way doubled back,
a file had two subjects, or two mechanisms did one thing.

## An edge's way

Read from the listing to a part of the output: most of `executor` and `engine`, and the main path of `formats`, `graph`, `native` and `net`'s
rounds. Of the parsers, the search for regions and the sort of strings, only the outlines were read. Reading turned up no wrong answer, lost data or hang.
The findings, those most likely to trip a newcomer first:

| Found | Now |
|---|---|
| `executor`, `engine`, `graph` and `formats` had 22, 24, 20 and 19 entries side by side, in no order of use | 14, 18, 7 and 12, in folders by stage: `load`, `compute`, `save`; `plan`, `slots`, `barrier`; `cut`, `route`, `layout` |
| The superstep loop was a function of 61 lines in `attempt.rs`, mostly reports and the timing of checkpoints | `compute/mod.rs` has it in 29, beside a `Meter` and `Checkpoints`. `Executor::run` only names the stages |
| The strict and the settling engine each began, ended, reconciled and saved a superstep | `supersteps.rs` does, over an `Engine` of five methods |
| `spool.rs` opened the input, parsed, spooled, sampled and numbered strings, and imported from the survey that imported it | `load/read/` has a file for each. Strings' numbers are a layer over the replay, as regions' are, and the survey samples in one way |
| Initial values, the shuffle and regions met in `regions/`, which owned the `Share` and the `Post` that the others used | `load/share.rs` and `post/` |
| The shuffle and the post each filled frames. Dealing splits, making a plan and being refused memory were each written twice | Once |
| `serve` mixed the four kinds of job with the loop over attempts | Four branches, over `Line::run_attempts` |
| Two enums `Weights`, with a mapping between them; six literals of `JobSpec`'s defaults | One enum; `JobSpec::new` |
| *Handover*, *layout* and *stage* had a second meaning here, and a split of initial values was a *piece* | `Succession`, `Placement`, `Stretch` and `InitialSplit` |
| `memory.rs` reckoned budgets and tuned the allocator | A file for each |

**How we know that nothing else changed.** Release builds from before and after wrote the same bytes for PageRank on a web graph and for `sssp` on
a road graph, both of scale 24. User time could not settle speed: on the shared machine the same build took from 27.4 to 31.6 s of it for PageRank, and the new
one from 26.1 to 35.2. So instructions were counted with callgrind, over all processes, at scale 18 on two workers of one thread: 2,881.7 million before and 2,885.7
after for PageRank, and 935.7 and 936.0 for `sssp`.

**One fault, found by the tests on the way.** `one_handshake_between_workers_that_stalls_for_good_costs_no_worker` failed once on a loaded machine.
A stalled call is given up after one failure timeout, and the wait for links ended after 1.05, so the second call had 100 ms at a timeout of 2 s.
If it was late, a sound worker was evicted. The wait now lasts one and a half timeouts. Giving calls up sooner would bring back the repeated handshakes of
[authentication](authentication.md#what-failed). A new test in `net` answers the second call late, and failed before the change.

**Left as it is.**

- *Row* means a target's edges and a row of relays. `Plan` is the engine's, and `assignment.plan` the coordinator's. `Share`, `Outbox` and `Parcels` each name
  two types in different crates.
- `strings/exchange.rs` and `post/` both carry mail within a budget. One fails the attempt when memory is short, and the other lets all members stop together.
- `load` and `save` import each other, since a saved graph is one of loading's sources. So do the engine's `plan` and `slots`.
- `Block::new`, `Shard::new`, `exchange_slots` and `respond` are 55 to 59 lines, and `budget.rs` is 345. They are inner loops, or one round or subject each.
- The variable `LOCKSTEP_HANDOVER` keeps its name, since users' binaries read it.

## A crash's way

Read from a closed connection to the next attempt's first superstep, and then the rest of `control`, `node`, `http` and the command.
No wrong answer, lost data or hang turned up. The findings, those most likely to trip a newcomer first:

| Found | Now |
|---|---|
| `control/job/` was 19 files side by side. Members were dropped from four places, and half of the decision about stragglers lay in the job's step | Folders in the order of a recovery: `attempt`, `health`, `staffing`, `checkpoints`, `status`. One `Monitor` has every reason, in a table, and every eviction passes through `Bars::impose` |
| The diagnosis also gathered evidence, judged links, watched the store and kept the bars, so it and staffing imported each other | A file for each. `health` depends on `staffing`, and not the other way |
| Two functions hid the credentials in URLs, by different rules, and each let through what the other caught: a query on `az://` in logs, a key from the environment over HTTP | One, in `store` |
| A *link* was a socket between executors, a connection to a coordinator, or a URL. *Handover*, *post*, *driver*, *page* and *recipe* had two or three meanings | A link is between executors; the others are a `Contact` and a `PageLink`. The rest were renamed in the crates on this way |
| Both files for a process in `node` had its start, its inputs and its driver, and five more about connections lay beside them | `coordinator/`, `worker/` and `connection/`. Both drivers use one `Outlets` |
| The ledger, the membership, the desk, `time.rs`, the protocol's `executor.rs` and the options of a job each had two or three subjects | Split |
| The checksummed envelope, the check of `--min-workers` and a state's name were each written twice | Once |
| `submission.rs` only wrapped the three arguments of `Client::submit` | `Submission` is that argument |
| Dead: a standby's failure timeout, which no worker read; one of two `wait`s; a dependency of `node` | Gone |

**How we know that nothing else changed.** The simulator's whole traces of seeds 0 to 999 were compared before and after, without the
module names in log lines, and were identical. 20,000 seeds pass, and all 17 planted bugs are still caught. The traces do not cover `node`, `http` or
the command, which have the end-to-end tests.

The masking did change, since two sets of rules became one. After a login, all is masked up to the last `@` before any query, so
`http://ann:secret@host/a@b` now loses its host in a log too. And `http://name:123/x@host` is taken for a port and a path over HTTP, as it was in logs.

**Left as it is.**

- `job` and `coordinator` import each other: a job reads the coordinator's `Config`, membership and permits. Lifting the membership out would need a
  second set of actions for it to send.
- Both machines have a `poll_action` that ends in the same two lines, for different types of action. A trait to share them would be longer.
- A member that cannot reach the store and one that cannot reach the job's files are found by different means. The first is timed by a probe in
  the executor, and the second needs the coordinator to try the same storage. Joining them would change when workers are evicted.
- The `Meter` is one subject but over 300 lines, and `Client::call` is a loop of nearly 50.
- A worker's `Post` is its place in a job, and the executor's `Post` is its mail.
