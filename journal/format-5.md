# Format 5 of the log, and the ledger's snapshot

**Problem.** Several changes need the log at once: files that are named by their path in the store, a flat staging, guests, shares by speed and replay.
A coordinator must also start from a snapshot, since a year of 1,000 jobs a day projects to 2.7 GiB and a start of five minutes. A format for each
would be a fixture for each, for ever.

**Decision.** There is one new format, and it only adds variants and fields with defaults. So stores of formats 3 and 4 are read as they are, and `migrate` does not change.
The fixture of `923f5424` and the samples of format 4 were recorded before the first change. Messages between processes belong to a build, and need no format.

| Option | Judgement |
|---|---|
| A format for each change | No release would have written most of them, and each would still have to be read |
| One format that also renames and removes | It needs a migration for every user, and `migrate` would have to read formats 3 and 4 |
| **One format that only adds** | Chosen. Its cost is the variants that nothing writes any more, which the ledger must still apply |

## The snapshot

This is the agreed shape. It is not built yet, and nothing here has been measured.

- **A snapshot is no entry.** It is an object beside the log, which holds the ledger at one position, with that position's checksum. The log stays the only authority, so a snapshot
  that is missing, damaged, of another build or not on this log's chain is passed over, and the coordinator reads from an earlier one or from the start. The ledger's own types then need no stable format.
- **An expiry is an entry.** The retention's horizon is now only in the leader's memory. Once it is logged, every coordinator drops the same jobs, and the ledger is still a function of the log.
- **An expired job keeps its id and its last status,** as [the retention](retention.md) decided. Before it logs the expiry, the leader writes one small object for the id, which lists the positions
  of that job's entries. A request for an unknown id reads that object, and folds those entries. A submission must do so too, before it is logged.
- **No entry is ever deleted.** The scrub and the retention list the log only from the snapshot on, which needs a listing with an offset in `store`.

| Option | Judgement |
|---|---|
| The snapshot as an entry of the log | Every field of the ledger would become a stored format, and a damaged snapshot would stop the cluster |
| Keep every expired job in the snapshot, without its workers | The start is quick, but memory still grows by about a kilobyte a job |
| Forget expired ids | A repeated `--job-id` would run a second time, by a clock |
