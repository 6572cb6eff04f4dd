# Protection comes before uploads

**Problem.** On 800 workers a machine froze at superstep 25, when the status still showed superstep 4 as the peers' checkpoint. The store's was newer.

## Why it fell behind

These times are from that job's history.

| Checkpoint | Taken at | In the store at | On the peers |
|--:|--:|--:|---|
| 4 | About 76 s | 94 s | Not recorded |
| 19 | About 130 s | 143 s | Not yet at 150 s |

1. **Every checkpoint was uploaded while it was protected,** over the same links.
2. **A protection counts only once its last fragment has arrived,** and there were 79,200. So it goes at the pace of the slowest machine, whose host took two thirds of its time.
3. **The interval charged the job a third of that time.** But most of it is waiting. Around each checkpoint of the job without faults, the supersteps took only about 3 s longer, with its upload. So checkpoints came nearly a minute apart.

The job went back to 19 all the same, so the third cause is what cost it six supersteps.

## Choice

- While the peers' copy covers the loss of machines, an upload that is due waits for a running protection. It waits no longer than that would take at 1 MB/s for each member.
- Such uploads average at most 200 kB/s for each member, but one comes whenever the job's age has doubled. That is every 95 s in the main job. A small state is not affected, nor is a job that is paused, has a leaver, lacks room, runs on one machine or sets `--checkpoint-every`.
- The interval charges a sixth of the protection's time.

## Measurements

`bench/machines/emulate --megabits 200`: 8 machines of 2 workers, 267 million edges and 50 iterations. Every answer was verified. **The host was very busy,** so differences of a second mean little.
The first and the third row took turns, and so did the other two, beside them. The *lag* is how many supersteps the job is past the newest checkpoint that its status shows as safe, averaged over its supersteps. That is what a loss would cost on average.

| Design | Protected | Uploaded | Seconds of supersteps | Lag |
|---|--:|--:|--:|--:|
| `923f5424` | 3 | 3 | 16.3, 15.8, 16.7 | 8.6, 8.0, 8.1 |
| Uploads give way, and the interval charges a third | 3 | 1 | 15.0, 15.6, 15.2 | 9.3, 9.1, 9.6 |
| **Uploads give way, and it charges a sixth** | 4 | 1 | 16.1, 16.5, 15.3 | 7.2, 8.1, 8.1 |
| Uploads give way, and it charges a twelfth | 5 | 1 or 2 | 16.1, 17.7, 16.3 | 7.8, 6.6, 6.8 |

With `--checkpoint-every 0` the supersteps took 13.4 to 14.0 s before, and 14.1 to 15.1 s after. The processor time was the same, so that difference is the host's.

Giving way saves about a second, and a further checkpoint spends most of it. With one loss in a job, all four designs are within a second of each other. A sixth was chosen because it costs no more than before, and is nearer to what the 800 workers showed.

## What failed

- **The gain is small here.** A protection takes about a second in the emulation, so the first two causes hardly show. Only a run on many machines can tell what is gained there.
- **Giving way alone made the lag worse.** We had expected a quicker protection. But the store had often had a checkpoint a little before the peers, and the interval did not shrink.
- **A kill at a fixed superstep says little.** Two machines that were killed at superstep 40 cost 2, 3 and 4 supersteps before, and 16, 14 and 12 after. The old schedule has a checkpoint just before that superstep, and the new one just after.
- Pausing a running upload for each protection was not built. With a checkpoint in every superstep, no upload would ever end.
