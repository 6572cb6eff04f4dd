# Format 5 of the log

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

The snapshot has [a page of its own](ledger-snapshot.md).
