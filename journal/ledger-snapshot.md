# The ledger's snapshot

**Problem.** A coordinator read the whole log at its start, listed it at every scrub and sweep, and kept every job that there had ever been. A year of 1,000 jobs a day projected to 2.7 GiB and five minutes.
The aim is 5 s and 128 MiB after 100,000 expired jobs. No entry may be deleted, since a zombie could write it again, and an expired job keeps its id and its last status.

**Decision.** The snapshot holds no jobs. It names a position, the *base*, before which every submitted job has expired, and the little that the ledger has besides its jobs: nine leaders and four numbers.
A coordinator folds the log from there with the same code as ever, and skips the entries of jobs that it does not know.

- **Each forgotten job has an index** of the positions of its entries, written before the snapshot. A request for an id that the ledger lacks lists that id's folder and folds those entries, so every rule then sees the record that it always did.
- **Both name an entry by its checksum.** After a restore they are passed over, and a damaged snapshot only costs a reading of the whole log.
- **A submission records whether it is a retry,** which was the one thing that a record took from the job before it.
- **The log is listed from the base on.** S3 and Google skip the earlier keys. A folder still reads their names, but keeps none. Azure lists them all.
- **The leader writes a snapshot** at the sweep after the one that has deleted the files of at least 64 expired jobs. A standby follows at its next scrub.

| Option | Judgement |
|---|---|
| The whole ledger in the snapshot, as first designed | The start would not grow with the retention either. But some forty types would need an encoding, and a new build would pass it over and read the whole log |
| An entry for each expiry, as first designed | All coordinators would forget at the same position. But the indexes could then not be made again, so every backup would need them |
| Keep every expired job in the snapshot | Memory still grows by about a kilobyte a job |
| Forget expired ids | A repeated `--job-id` would run a second time, by a clock |

None of those was built.

## Figures

`bench/long_log.py` copies the entries of one real job, and times a coordinator until it has answered for an expired one. This was a development build, on a folder, and on a host with a load of 250 to 400 on 32 cores.

| Expired jobs | Objects in the log | From the whole log | From the snapshot |
|--:|--:|--:|--:|
| 2,000 | 8,005 | 17.0 s, 52 MiB | 0.28, 0.23 and 0.32 s; 34 MiB |
| 100,000 | 100,008 | 234 s, 678 MiB | 0.21, 0.34 and 0.34 s; 29 MiB |

The whole log was read once, by the same build, as `923f5424` does at every start. To fit the disk, each of the 100,000 jobs had its entries in one object instead of four.
A folder's listing still reads every name, which took Python 0.6 to 0.7 s for 400,000. Writing the 100,000 indexes took about 20 minutes in the background. No bucket was measured.

## What still grows

- The start and the memory grow with the jobs that have not expired. [An open job is carried over the base](a-small-coordinator.md), and keeps no other. At 1,000 a day and the default retention that is 30,000.
- The first start on an older store or a backup reads the whole log once, and needs the memory for that.
- A job that finds another cluster's claim still reads that cluster's log from its start, within a deadline.
