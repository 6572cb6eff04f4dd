# What a checkpoint costs a processor

**Problem.** On separate machines each checkpoint of the main job cost 0.7 to 1.5 s, of which the stop at the barrier was 0.2. We had taken the rest for time on the links. Profiles showed that it is mostly processor time in the worker's
own process, which spent more on one checkpoint than its executor spends on a superstep.

**Outcome.** The worker's part fell by a quarter to a half on one host, and the budget now counts it. On separate machines a protection takes half as long, but the aim of 1.08 has not been shown.

## The profile and the roofline

Eight workers, each named as a machine, ranked 535 million links with TLS, and took a checkpoint in every fifth superstep. A segment had 14.6 MB, and its fragments 17. The figures are milliseconds of one worker for one checkpoint, from sampling.
A superstep took about 135. The limit counts 0.1 ms for each MB that is copied or hashed, 0.13 for each that is encrypted or decrypted, and the coder as it is.

| Thread | Its work | Before | After | Limit |
|---|---|--:|--:|--:|
| The executor | Finding the rule for the messages | 23 | 11 | 8 |
| | Rounding, hashing and coding the values | 25 | 21 | 21 |
| `files` | Receiving the segment and fragments, and writing them | 100 | 49 | 15 |
| | Of that, the writes | 54 | 10 | 3 |
| `transfer` | Reading the segment twice, Reed-Solomon, TLS and sending | 47 | 31 | 12 |
| `disk` | Syncing and deleting | 21 | 7 | 1 |

The coder did not change, so its row shows the noise. Reed-Solomon itself takes under 2 ms. On 8 and 32 separate machines the writes alone took 89 and 128 ms for 43 MB, which is 2 to 3 ms for each MB, against 0.65 on warm pages.
Their tunnels add about 115 ms, which only fewer bytes would lower.

**A wide code pays for each fragment.** With 48 workers as 48 machines and segments of only 2 MB, a worker took 200 ms, or 4 ms for each fragment. A third of that was handshakes and their threads. A fifth was creating files:
an ext4 without a journal passes over every inode that was deleted in the last minutes, so that cost grows with the square of their number.

## The changes

| Change | What it gains by itself | How that was measured |
|---|---|---|
| Files are written in aligned batches of 256 KiB | 21 to 8 ms for 20 MB | A loop of writes, a sync and a deletion |
| Fragments bypass the page cache | 16 to 6 ms for 7 of 3.8 MB, and 24 to 19 for 99 of 270 kB. They take no fresh page | The same, against batches through the cache |
| A large segment and its parity are written over earlier ones | 6 to 2 ms for 20 MB on warm pages, and no fresh page from the third checkpoint on | The same. In whole jobs on one host it is within the noise |
| A wide code [keeps its connections](fragment-connections.md) | About 65 ms for 47 fragments | The profile's threads that dial and accept |
| A wide code's files are emptied and renamed, not deleted | Up to 37 ms for 47 fragments | The profile. A job's first two checkpoints still create files |
| A directory is synced only if it has new names, and chunks fill whole packets | Not measured alone | |
| A random walk's rule is checked in one pass | 12 ms of the stop | The profile |

These are the kernel's counts for the workers' processes, in turns on a very busy host. They include the uploads, which did not change.

| Milliseconds of a worker for one checkpoint | Before | After |
|---|--:|--:|
| 8 machines | 166, 162, 156 | 120, 121, 124 |
| The same, soon after the host had started, when its pages were fresh. Segments were not yet written over | 258 | 140 |
| 48 machines | 189, 202, 211 | 108, 104, 113 |

**On eight separate machines** of 8 workers each version ran once, an hour apart, and the new one had other changes too. So the ratios cannot be told from each other, and they include the replay's log.

| | Before | After |
|---|--:|--:|
| System calls of `files` for one checkpoint, ms | 117 | 62 in the first two, then 31 |
| From the barrier until the status shows it as protected, s | 4.0, 3.6, 5.7, 2.6, 2.2 | 3.4, 1.9, 1.8, 1.5, 1.5 |
| Between checkpoints, s | 9.6, 9.2, 9.9, 7.2 | 9.2, 8.7, 7.0 |
| The stop, s | 0.54, 0.25, 0.21, 0.19, 0.24 | 0.43, 0.31, 0.24, 0.18, 0.16 |
| Supersteps over those of `--checkpoint-every 0` | 49.0 / 43.5 = 1.13 | 37.1 / 31.2 = 1.19 |

The stop hardly changed there. It has two barriers of its own, one to agree on the rule and one to conclude, and each waits for the slowest machine.

**What it costs.** A worker has up to 3.5 MB of buffers. With those and its connections it peaked at 37 MB among 48 machines, against 30, 30 and once 54. So it keeps connections only while its limit has the room.
Fragments are read from the disk after a loss, which is 2 MB on each of 100 machines. A worker's own segment stays in the cache, so the survivors restore as before. A slow disk now holds up the sender of a fragment,
where it held up the sync. Between checkpoints the disk has one more segment and its parity, but its peak is the same.

## The budget

Until a job's first failure, the budget of 8% now covers the stop and a sixth of the protection's time, as Young's interval already did. The lesser of the last two protections counts, since the first makes the connections and a fault can hold one up.
**That lengthens the interval where protection is slow,** and so makes a first loss dearer there. With 15 s for each protection, a job of 100 s gets 33 s where it got 18.

We first counted it after failures too. The main job on eight machines then had 8.3 to 8.6 s between checkpoints, where the budget and Young's interval are about equal, and redid 18 supersteps against 9. Most of that was where the kills fell.
But losses must get no dearer, so a job that has failed keeps the old budget, and its intervals are no longer than they were. The sixth is still [a guess](protection-first.md).

## What failed or was left

- **Deleting the old segment just before writing the new** was to hand its pages on before the host took them. It gained nothing: 32 ms for 80 MB against 25, where writing over the file took 7.
- **Direct writes of 64 KiB** cost as much as the cache, since each is a request to the host. So the last pages of a fragment go through the cache.
- **The segment still reaches the worker through TLS,** which costs about 10 ms. Checkpoints are promised to be encrypted on every connection.
- **Coding the values after the barrier** needs a copy of them all, which costs about as much in fresh pages as the 21 ms that it would move.
- **A low priority for the worker's threads** would move their work into the waits at barriers, and the tunnels' with it. One host has too few such waits to show that, and separate machines were not timed. A thread cannot take its priority back,
  so a busy host could starve a protection, or a worker with notice. It would need a pool of its own for fragments. Try that next.
- **The final checkpoint's fragments share the links with the parts.** On eight machines the ending took 2.9 s against 2.1 without checkpoints. Putting them off would make a loss late in the writing dearer, so they stay.
- **An upload costs about as much as a protection,** and the last one of a job can end just as the supersteps do. Leaving that one out would break the rule that none is put off for longer than the job has run.
- **The first checkpoint of a wide job** still makes all 79,200 connections. They could be made while the input is read.
