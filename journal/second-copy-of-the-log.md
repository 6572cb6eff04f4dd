# A second copy of the log

**Problem.** The log is the one thing that cannot be computed again, and each entry had one file. Since the snapshot, nothing even read the old entries, so one could decay unnoticed and spoil every later backup.

**Decision.** Each entry has an *original* in `log/`, whose create decides between writers as before, and a *copy* in `log-copy/`, which is created afterwards. Nobody acts on an entry before its copy exists, and where the two differ, a sound copy is right.

- **The copy has the last word** because of zombies. If an original is lost, a deposed leader can create its own in that place. It then collides with the copy, puts the right bytes back, and learns that it is deposed. A lost copy can only be made from the same original again.
- **A reader compares only the two ends of a run of originals** with their copies, since the hash chain vouches for those between. So a start reads no more than it did, and does not wait for an old store to get its copies.
- **The leader's deep scrub** reads both files of every entry, from the last to the first, since each entry names the checksum of the one before. That tells a foreign file from the right one. It rests for a quarter of a second for each entry, and for a day at most.
- **The snapshot has a roster** of the forgotten jobs: 32 bits of a hash of the id, and the position of the submission. An index is then only a cache, and is made again by reading on from there. A new id costs no listing any more.
- **A snapshot of 0.3.0 gets its roster from a listing of its indexes,** if those are as many as its jobs. Passing it over would have stopped every cluster whose old entries have already decayed.

| Option | Judgement |
|---|---|
| Write both files at once | The loser of a race would leave a copy too, and nothing could tell which was confirmed once the original is gone |
| Put each entry into the next one | It costs no write, but the last entry, which is the one just confirmed, has no copy |
| Wait for the copy only before a confirmation | A recovery would be a write quicker. But the loss of its entry would still end the leader, and there would be two rules |
| A second copy of each index | An interrupted `rm -r` or a lost folder takes both, and then frees the id again |
| A Bloom filter in place of the roster | It is a fifth of the size, but a false positive would have to read the whole log |

None of those was built.

**A wrong guess.** I expected the scripted tests not to notice one more step in an append. Seven did: their members finish a superstep while the rollback is on its way, and the leader used to miss that report.

## Cost

An append takes one more write, after the first. A submission has one entry, and a commit has four. These are the medians of seven small jobs, in three turns, on a host with a load of about 200 on 32 cores.
The new build was not a release build, so the folder's figures overstate its cost.

| | `1a85a6ee` | With the copy |
|---|--:|--:|
| `submit`, on a bucket that takes 50 ms a request | 837, 1,472 and 931 ms | 1,019, 980 and 903 ms |
| The phase `publish`, there | 535, 909 and 594 ms | 794, 814 and 732 ms |
| `submit`, on a folder | 211, 211 and 62 ms | 308, 215 and 96 ms |
| The phase `publish`, there | 124, 113 and 40 ms | 282, 246 and 75 ms |

So a commit takes about 200 ms more on that bucket, which is its four writes, and the submission's one is within the noise. A rollback and a takeover each take one write more.

The log takes twice the room. The roster takes about 11 bytes a job in the snapshot, and 16 in memory.

## What is left

- An entry whose leader dies between its two writes has one file until the next coordinator reads it.
- `identity` has no copy. Its loss is refused by name, and `store adopt` keeps every job.
- An index that is made again lacks the entries by which releases before 0.3.0 recorded a move of an ended job's files.
