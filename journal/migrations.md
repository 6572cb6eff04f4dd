# Stores and prepared graphs of earlier releases

**Problem.** `8565f6d` refused the store and the prepared graphs of `2fdcd74`. Meanwhile some twenty `serde(default)`s and several fallbacks served builds that it could
not read anyway, and the public status was a stored format.

**Decision.** A store is converted once, by the crate `migrate`. It appends one object to the old log, which holds every job in the present format.
Coordinators check the old objects' checksums and pass over their content.

| Option | Judgement |
|---|---|
| Defaults on every field, for ever | This was the old way. It cannot rename or remove, nobody notices a break, and format 0 names no fields |
| Rewrite each entry in place | The hash chain is broken until the last is done, and a zombie coordinator is not fenced |
| A new log in another folder | A zombie goes on appending to the old one, and would still publish outputs |
| Convert entries whenever they are read | Every coordinator carries every old type, and each change to an entry needs a conversion of its own |
| **Append one object** | Chosen. One create is both the commit point and the fence, and the old log stays as evidence |

None of the others was built. A test kills the command at each of its `fsync`s, for each release, and compares the files after a second run.

An old value is read as CBOR and laid over the present type's defaults, so a new option or counter needs no migration. Only a renamed field or a changed
meaning does. The fixtures found three things that the first version had missed: format 1's parts are bare paths, its fingerprint of an input is of another
kind, and format 0's checkups lack a time limit.

**Open jobs.** The three releases' checkpoints have no format, so a started job runs again, under a new key. Its old staging, its claim and any parts without a
marker are removed. One whose marker was published is done. A Rust program of an old release cannot run at all, so its job fails and says so.

**Between two builds of one format,** a job's checkpoints are readable by its own build alone, since they hold each program's state as that build lays it out. So once no worker of that build
is left, the job says so, waits a minute for them, and is logged as `Requeued`. It keeps its id, claim and pinned input, and is admitted like a new job. A version for each program's state would
let most jobs resume instead. It was not built, because one forgotten increment would give a wrong answer.

**Noticing a change.** `crates/control/tests/recorded/` lists every stored field as text. The old golden file was binary, so it could be neither reviewed nor merged.
The log lists the fields of a status that it stores in `ledger/status.rs`. `JobSpec` and the types in an open job's events are stored as they are, since a mirror
of them would be a plain copy, and the list guards them.

**Prepared graphs** are never rewritten. Partitions and edges are encoded alike in formats 2, 4 and 5, so `prepared/earlier.rs` converts only a manifest and a survey.

**At each release,** run `scripts/record-release`, add its name to the tests of `upgrades`, and raise `NEWEST_RELEASED_FORMAT` in `tests/encoding.rs`.
The next migration must also read format 3 in `old_log.rs`: it starts afresh at the object that has `Migrated` entries, and carries `Adopted` and `Resumed` over.
