# One link for each pair of machines

## The problem

On 100 machines of 8 workers, each worker had a link to its column in every other machine, so a machine had 792. [The run at full size](where-the-time-goes.md) showed what they cost.

- A superstep that sent 2 MB from each machine still took about 25,000 packets there, and the job had 22,509 retransmission timeouts.
- While all waited for one reader, the pings of the idle links were 12,000 packets a second on each machine, and took half of a core.
- A link's standing credit was 10 KB, so all but the last supersteps waited for grants.
- A row's note, such as its part of the survey, crossed the network eight times to each machine.

## The options

| Option | Verdict |
|---|---|
| Ping and acknowledge less often | Not built. We counted six packets for each link and round, and two is the least. But the early verdict on a frozen machine rests on those pings |
| Put two or three machines in a row | Not built. It leaves 57 or 48 of 99 links, and sends the first hop's bytes over the network |
| Let the worker that has the link to a machine be the relay for all of it | Not built. It saves one hop, but a lost machine would change every relay, and so undo the [kept plans](guests.md) |
| Pass frames on over the row's existing links | It can deadlock. A relay stops reading its row while its links across are full, and frames that have arrived from across would wait behind |
| **Pass frames on over links of their own** | Built. A round has four hops: along the row to the relay, out to the gateway, across, and in to the owner. A worker has 21 local links and 12 or 13 others, and the engine is unchanged |

## Measurements

These are from 64 machines of 8 workers, with TLS on all links. The job was PageRank of 44 billion links, and every rank was verified. The three jobs ran in this order, and the first met cold machines.

| | Trunks | Without (`d2291f4e`) | Trunks |
|---|--:|--:|--:|
| An empty round, the median, ms | 17 | 197 | |
| A round of 1 KiB for each worker, ms | 33 | 126 | |
| A round of 8 MiB for each worker, ms | 677 | 805 | |
| Linking and the first round, s | 0.8 | 2.5 | 1.1 |
| Retransmission timeouts in the supersteps | 19 | 2,300 | 83 |
| The mean worker's time on its links, s | 9.5 | 8.5 | 9.9 |
| Supersteps, s | 65.5 | 63.5 | 75.4 |
| Of that, the last machine was busy | 55.2 | 49.7 | 62.6 |
| The rest | 10.3 | 13.8 | 12.8 |

**We expected the supersteps to gain a quarter, and this run shows no gain there.** They last as long as the slowest machine is busy, and the hosts changed more between the jobs than the versions did. In the third, one machine lost 42% of its time
to its host. What is left beyond the slowest machine fell by 1 to 3.5 s, and the two extra hops cost each worker 1 to 1.4 s of processor time.

The gain is in all else that takes rounds: linking, the survey, the plan and every recovery. A slow machine's cost now also follows its share, where before it had 792 links to serve with any share.

A loss renumbers the rows, which moves most trunks to other gateways. So those are dialled again, about six by each worker, and only the links within a machine are kept.
