# Protection that costs little

**Question.** On 16 machines, checkpoints and the saved graph made the main job of `8565f6d` take 1.33 times as long as `--checkpoint-every 0`. The aim is 1.10, with at
most 12 supersteps redone on average. What is worth sending, and when?

**Answer.** Send half the bytes, space checkpoints by what their protection takes, and save no graph in a short job. The emulation below still misses 1.10.

## The comparison

`bench/machines/emulate` with its defaults: 8 machines of 2 workers, links of 400 Mbit/s, a separate store, 267 million edges and 50 iterations. Every answer was verified.
The designs took turns on a busy machine, so differences under a second mean little, and the third round had the heaviest load. Commit `44c3a026` has them all, behind `LOCKSTEP_VARIANT`.

| Seconds | No faults | Two machines lost | Supersteps redone |
|---|--:|--:|--:|
| `--checkpoint-every 0` | 16.2, 16.5, 18.9 | | |
| **Reed-Solomon** (`write-late`) | 19.0, 19.6, 21.2 | 22.8, 22.2, 23.6 | 3, 9, 2 |
| Two plain copies (`copies+write-late`) | 20.0, 20.4, 19.8 | 25.4, 25.7, 25.1 | 16, 2, 8 |
| The store alone (`store+write-late`) | 21.6, 21.3, 18.1 | 25.4, 24.6, 26.0 | 4, 2, 12 |

The code sends 1.17 bytes for each byte of state here, and copies send 2. To survive a quarter of 100 machines those become 1.3 and 25. The store alone took more checkpoints, since the interval
ignores uploads, so its times are no fair ceiling. But it protects nothing while the store is slow or down, which the guarantees rule out. So the code stays.

Each of the other changes was undone by itself, in one run without faults. Only the graph's effect exceeds the noise. The others rest on their bytes:

| Variant | Seconds | Remark |
|---|--:|---|
| `eager-graph`: the graph is saved at once | 20.1 | |
| `exact`: checkpoints are not rounded | 18.5 | 88 to 94 MB for each, against 62 |
| `stop-only`: the interval ignores protection | 19.1 | 9 checkpoints, against 5 |
| `paced`: fragments leave at a fifth of the link's rate | 19.0 | No gain, so it is left off |
| Writing does not wait for the last checkpoint (the default of that commit) | 18.7 | Removed; see below |

## Choices

- **Bytes.** A rank takes 29.5 bits, against 45 with the new coder alone and 55 at `8565f6d`. Each attempt has a share of an eighth of the error, which leaves 33 bits of mantissa in the first.
  A share for each superstep would have left 38. The value of vertices that have not run is the prediction for a whole block.
- **The barrier.** Blocks are hashed and coded while they are in the cache, and a thread holds 2 MiB. They are still coded at the barrier, since doing it later needs a copy of all values.
- **The interval** is Young's, for the stop plus a third of the time that the last protection took. That third is a guess, chosen to keep the redone supersteps under 12.
- **The graph** is saved once a job has computed for as long as it loaded, if as much remains and the links can spare it. One of up to 256 MiB is saved at once.
- **Slow links.** What a machine saves counts as its load, so a link that is full of checkpoints is expected to be slower.
- **Churn.** With a machine replaced every 3 s, the store got 0, 0 and 1 checkpoints in a minute, and now gets 4, 4 and 4. The upload's checkpoint was never repaired, an orphaned segment
  always went to the worker with the first name, which was the next to die, and it got only a quarter of an idle store.
- **Small jobs** get a partner copy on another of their own machines, which nearly doubles their traffic. So only jobs on up to four machines do.

## What failed

- **Writing at once.** On 16 machines, one that was killed as writing began sent the job from superstep 50 back to 44, which cost 23 s. Writing waits again.
- **Rounding every checkpoint** broke the promise of the same bits after a replacement. Small states are now exact, and large ones need `--repeatable` for that.
- **The graph was copied to peers in every job,** once a sorted input was no longer shuffled: the shuffle's time stood for the cost of a copy. That was 15 of the 26 s that protection cost on 16 machines.
- A segment's two orders shared one backoff, so each made the other due, without end.

## What is left

1. On 16 machines each checkpoint still stops the job for 0.5 s. Profile that: `Rule::find` checks every message, and the segment crosses a socket to the worker.
2. A loss while writing [no longer rebuilds edges](recovery-in-proportion.md).
3. A recovery plans anew (3 s on 16 machines) and links anew, although most pairs of members are unchanged.
4. A worker that keeps no file notes no superstep, so a restart of everything before the first checkpoint counts only what the history has.
5. The memory budget still sets a partition aside twice for each thread, which only a restore needs now.
