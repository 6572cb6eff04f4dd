# The fleet's runs of version 0.2.0

## The questions

One machine, and [the first runs on 16](sixteen-machines.md), leave these open.

1. Do coded checkpoints work among 800 workers with 86 million edges each, and what do three losses, or a quarter of the machines, cost there? One machine holds 800 workers only with a thousandth of that load.
   This needs the published 100 machines of 8 cores.
2. On 16 machines with a separate store, how does this version compare with `8565f6d` when the two take turns? The emulation has 16 workers, and links that cost no processor time.
3. Do the promises hold when real links are cut and machines lose their power? Six small machines answer that.
4. Does [the hashed Lean job](lean.md) run to its end? Its 1.1 TB of input and its saved graph need 84 disks for the store, beside the 64 workers.

## Sixteen machines

The set-up was that of [the first runs](sixteen-machines.md), with an MTU of 60,000. `08f5fc1c` and `8565f6d` took three turns each, in that order. Every rank was verified, and
[the records](../bench/results/scale/separate-store) have each job's report. Times are in seconds.

| | Whole job | Load | Supersteps | Recovery | Supersteps redone |
|---|--:|--:|--:|--:|--:|
| `08f5fc1c`, no faults | 95.6, 87.4, 106.4 | 39, 39, 50 | 48, 37, 43 | | |
| No checkpoints | 91.4 | 42 | 38 | | |
| Three machines lost | 125.6, 173.5, 145.6 | 39, 57, 52 | 56, 59, 63 | 18, 45, 23 | 17, 1, 18 |
| Two at once | 136.5 | 55 | 59 | 14 | 15 |
| Four at once | 121.4 | 39 | 59 | 14 | 12 |
| `8565f6d`, no faults | 146.8, 195.3, 140.0 | 45, 46, 48 | 93, 116, 84 | 0, 23, 0 | |
| Three machines lost | 176.7, 193.0, 255.0 | 52, 52, 66 | 102, 106, 159 | 15, 17, 21 | 1, 11, 4 |

- **No job started over, and `08f5fc1c` evicted no sound worker in nine jobs.** `8565f6d` evicted 24 in one of its six.
- **The aims of 0.6 and 0.55 are missed, at 0.65 and 0.75.** The supersteps took 0.46 of the old time, but reading took 27 to 41 s in both versions. Two losses at once were not run at `8565f6d`, so that ratio is unknown.
- **Protection cost 1.05 by the median, and 1.16 within the third turn.** One job without checkpoints cannot settle the aim of 1.10.
- **A recovery took 14 s or more, against an aim of 5, and is slower than at `8565f6d`.** The lost share was read from the input again, where `8565f6d` read its saved graph.
  The input went round the store's machines only three times, so a lost share lay on few of them, which may explain the 45 s.
- **A loss in the supersteps redid 12.6 of them on average,** against an aim of 12.

## Eight hundred workers

`08f5fc1c` had one try in the published set-up, with an MTU of 60,000. **It was cut off after 179 s at superstep 9, so nothing was verified.**
Loading took 86 s, in which two reads of the store got no answer for 20 s. The supersteps took 85 s. The leader then went from 799 workers to 607, and named slow or lossy links.

The cause is not known. `8565f6d` did not run on those machines, so a regression cannot be told from a bad network. The store also had 6 volumes for each bucket and machine, instead of 24.
