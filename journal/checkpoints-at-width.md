# Coded checkpoints on 100 machines

**Question.** On 800 workers the code is 75 + 25, and a checkpoint has 79,200 fragments. What grows badly, above all when a quarter of the machines go?

The runs had 200 workers on one busy host, named as 100 machines of 2. So the code and each worker's 99 fragments were those of the full size, and the graph and the leader's load were not.
Each figure is from one run. Those for 800 workers are arithmetic.

## What was changed

| Problem | At 800 workers, after the loss of a quarter | Change |
|---|---|---|
| Lost partitions went to their holders, even if the graph had never been copied. That scatters a survivor's new state | Each survivor decodes parts of about 25 segments, through 75 connections each: a million in all | Contiguous runs unless the holder has copies, so one or two segments (`64d7b707`) |
| Each worker kept the fragments of a run of ranks, and ranks are lost in runs | Two workers of each machine serve all readers, who are more than their limit of 512 connections | Workers take ranks in turn, and the limit is 2,048 (`20bc23b9`) |
| A reader dialled its fragments one by one, and gave one up at its first timeout | No fragment is to spare, so one failed call ends the attempt | Six threads dial, and a needed fragment is asked twice (`1a461f8f`) |

The last two were found by reading, and did not fail at 200 workers. The three were measured only together, on 200 million edges with 25 machines killed. Both answers were verified.

| | `eb68ab41` | With the changes |
|---|--:|--:|
| Recovery, s | 4.5 | 2.8 |
| Of that, the plan, beside which the lost state is decoded | 3.3 | 1.0 |
| Connections made during it | 64,963 | 47,537 |
| Most threads of a worker, sampled | 182 | 79 |

**Partitions.** Every member plans and sends a batch for every partition, and the full job had 65,600. These are 128 workers with 4 million edges each, on at most 32 cores, so that overhead is most of the time.

| Partitions | 1,024 | 16,384 | 65,536 |
|---|--:|--:|--:|
| Supersteps, s | 6.0 | 11.7 | 22.6, 21.3 |
| The plan after a loss, s | 1.1 | 2.8 | 5.4, 5.0 |
| Largest worker, MiB | 155 | 186 | 244 |

On four workers, partitions of 1, 2 and 4 million edges computed `web24` alike, in 3.0, 3.0 and 3.2 s. So `b9c77da2` lets them grow to 4 million edges rather than pass 16,384, if the workers have 2 GiB.
By estimate that saves the full job 0.1 s a superstep and 0.5 s a plan. In return, the loss of one worker adds 5% to a few others, and not 1%. It has not been run at that size.

## What was left alone

- **A worker** spends about 0.1 s of processor time on a checkpoint's 99 fragments each way. Its own process stayed under 25 MiB, and the two that were sampled had at most 40 open files.
- **Reports of holdings** take under 60 bytes for a checkpoint that needed no repair. Their changes cause at most one report in 0.8 s at 800 workers, which can delay writing by as much.
- **The leader's** busiest thread used 17 to 20% of a core, a fifth of the coordinator's time going to the census. At 800 a review has four times the fragments, and comes a seventh as often.
- **The final checkpoint** held writing up for 0.8 s, against 0.06 s at `8565f6d` on 25 machines of 8. At full size its 1.3 times 160 MB for each machine should take 2 to 3 s.
