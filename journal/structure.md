# The code's structure

The finished code was read as a newcomer would read it, along two ways through the system, and rearranged wherever the way doubled back,
a file had two subjects, or two mechanisms did one thing.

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
