# Recovery in proportion to what was lost

**Problem.** Three lost machines took the main job on [16 machines](sixteen-machines.md) from 129 to 184 s. With 1.2 billion edges on each one-core worker, one loss took 230 s.
The aim is 5 s from the loss of a machine to computing or writing again.

## Where the time went

These are seconds, from the executors' debug logs at `880f9b78`. The emulation is `bench/machines/emulate` with its defaults, on a busy host. The large shares lay on scratch, on real machines.
There, three of 14 workers were lost and two spares joined.

| | Notice | Link, and freeing memory | Transfer | Read, survey | Shuffle | Build | Plan | Restore |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Emulation, killed while loading | 0.01 | 0.25 | | 0.62 | 0.04 | 0.05 | 0.41 | 0.02 |
| Emulation, killed at superstep 40 | 0.03 | 0.20 | | 0.73 | 0.13 | 0.10 | 0.38 | 0.31 |
| Emulation, killed while writing | 0.04 | 0.31 | | 0.99 | 0.62 | 0.10 | 0.20 | 0.23 |
| Large shares | 0.02 | 0.2 to 8 | 50 | 32 | 34 | 22 | 74 | 13 |

- **The leader waits for no timer that matters.** It logs the next attempt within 0.1 s of giving a worker up.
- **Reading was in proportion already.** All survivors read the lost share at the store's full rate, and a loss while loading keeps every spool. On 16 machines three losses read 1.20 times the input.
- **Linking itself takes 11 ms,** as in a first attempt. The rest of that column is the kernel taking back the old plan's pages, or a build that is being finished.
- **The redone supersteps cost more than the recovery:** 12 to 15 of them, or 2 to 2.5 s.
- **With large shares the spares were the bottleneck** of the transfer, the shuffle, the build and the restore in turn.

## Changes, and what each gains by itself

The host had a load of 100 to 250, so processor time and counts are more reliable than seconds.

| Change | Measure | Before | After |
|---|---|--:|--:|
| The final checkpoint lists the vertices | Emulation: from a loss while writing to writing again | 2.5 s | 1.1, 1.3 s |
| | Input read for that | A sixth | None |
| A rebuild keeps freed memory | Processor time of a recovery, for a worker with 67 million edges | 1,680 ms | 1,260 ms |
| So does a plan | The same | 1,260 ms | 1,100 ms |
| Lost state is decoded beside the plan | Emulation: the restore | 0.22 s | 0.03, 0.04 s |
| Holes are punched together, and late | Calls in a plan of 100 million edges at 420 MiB | 1,678 | 97 |
| | Time in those calls; in the whole plan, under `strace` | 1.72; 8.7 s | 0.07; 5.4 s |
| Rows are counted when a partition is built | Passes of a plan over the partitions; with settling | 2; 3 | 1; 1 |
| A partition is adopted as it arrives | Passes of a joiner's share over its disk | Up to 3 | 1 |

The last two are counts by reading the code. On this host's fast disk the saved pass did not show in a plan's processor time (1.37 against 1.43 s).
Keeping freed memory raised the peak by 2% on a crawl, and not at all on `kron24`. It is done only where the limit would hold even if none of it were used again.

**Vertex lists** have a partition's ids in Elias-Fano coding, with its names or strings. They replace the plan that found lost vertices by scanning all edges.
They make the final checkpoint larger by 2 bits a vertex if the ids are dense, by about 5 bytes if they are hashes, and by all of the strings if they are strings.
Every job pays that, and its time was not measured apart. Survivors keep their partitions meanwhile, in case the checkpoint is lost too.

**A graph is saved at once if a rebuild would read the whole input.** That is so when the rows are in no order and the spools have been evicted. By the old rule, a job that loads for 15 minutes and computes
for 33 would have begun to save after 15, and stopped 3 minutes later with a part that no rebuild can use. The choice between the saved graph and a rebuild also ignored spools that had been dropped,
which is the likely cause of the 40 s that `8565f6d` once read for an eighth of its graph. Only state-machine tests have run this rule.

**A sound worker was given up** while its executor freed 3.3 GB on one core, because it was silent for 2.4 s. Until an executor has freed the last attempt, the leader now goes by its worker's heartbeats.
The stall was not reproduced. If the whole machine stalled on its disk's discards, this does not help.

## All together, on one machine

This is `bench/main-job --faults` on `web24` as text. The builds took turns on a host with a load of about 200, and every answer was verified.

| Seconds | `8565f6d` | `880f9b78` | With these changes, and others of the same day |
|---|--:|--:|--:|
| Recovery from three losses | 1.95, 1.91, 1.96 | 4.25, 4.22, 4.10 | 2.92, 2.59, 3.52 |
| The whole job | 14.3, 12.8, 13.3 | 13.8, 13.7, 14.2 | 11.8, 11.4, 14.6 |

So recovery on one machine is **still slower than at `8565f6d`**. These are the stages after one of 16 workers was killed, for the median worker, in three alternating runs on a busy host.

| Seconds | `8565f6d` | `7396e97d` |
|---|--:|--:|
| Getting the lost partitions: from the saved graph, or from text | 0.04, 0.05, 0.05 | 0.16, 0.18, 0.16 |
| Plan | 0.14, 0.19, 0.15 | 0.47, 0.39, 0.47 |
| The whole recovery | 0.29, 0.35, 0.29 | 0.75, 0.66, 0.79 |

Two thirds of the difference is the plan, which now writes a tape and sets the sinks apart. In a profile with 77 million edges a worker, dividing for the sinks had about a third of the plan's time, and numbering a fifth.
No other function had a tenth, so no local change was made. A large gain needs the survivors to keep their tape.

## Each aim, and where it stands

| Aim | State |
|---|---|
| The graph is saved last, and no job waits for it | Held: see [protection](cheap-protection.md) |
| A checkpoint has half the bytes | Nearly: 29.5 bits a rank, against 55 |
| The interval counts the cost of protection | Held: 5 checkpoints in the emulation, against 9 |
| Protection costs 1.10 | Missed: 1.12 to 1.19 in [the emulation](cheap-protection.md), and 1.05 to 1.16 [on 16 machines](fleet.md). A checkpoint's fragments and upload are about two supersteps' bytes. Its worker's processor time is 0.1 s for 12 MB, with no hot spot. Fewer checkpoints would redo more than 12 supersteps |
| Only the lost share is read again; a loss while loading keeps what was read | Held: three losses read 1.20 times the input |
| A loss while writing needs no edges | Held |
| Links and the unchanged parts of the plan are kept | Not built, as explained below. Linking took 0.1 to 0.2 s on 150 workers |
| 5 s from the loss of a machine to computing | Missed: 14 s or more [on 16 machines](fleet.md), where the lost share was read from the input again. [Small shares](checkpoints-at-width.md) take 2.8 s after the loss of 25 machines of 100 |

## Not built

- **Keeping links** would save the 11 ms. On 800 workers linking took 1.2 s, which should be traced again.
- **Keeping the survivors' tape.** Its share of a plan's profile is about 55%, since relays and owners must number their lists again anyway. Adopted partitions would need a second tape with its own mirrors,
  which every later superstep would pay for. By estimate it saves 0.8 s of a recovery on 16 machines. It saves nothing when a spare or a joiner must plan a whole share, since all wait for that.
- **Repairing the checkpoint only after the recovery.** A loss changes the code, so every segment is coded again while the members read. In a trial, putting that off took a loss while writing from 1.1 and 1.3 s
  to 0.7 and 0.8 s, and left a loss in the supersteps at 1.7 to 2.0 s. That is not worth a longer time with less protection.

## What is left

1. **The 5 s are missed on real machines.** Even with a saved graph, a loss on 16 machines should take 6 to 7 s, of which the store needs 1.4 and the plan about 2.
2. A rebuild knows its survey, so it could shuffle while it reads, and beside the transfers. With spares and large shares that would save about 60 of the 230 s.
3. Dividing a tape for its sinks reads and writes all of it again. Survivors could remember a bit for each row, and write both lanes at once.
4. If no member has seen the job finish, as after a restart of everything, the graph is still loaded before the output is written. The final checkpoint would need the survey.
5. If a machine's workers leave in two attempts while spares are idle, the first attempt levels the shares onto a spare. The second then transfers that share before it builds the lost one, which was the 50 s above.
