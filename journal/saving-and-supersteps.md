# Making uploads yield to supersteps

## The problem

The graph and the checkpoints are uploaded over the same links as a superstep's values. We expected that uploads which
waited for the links to be idle would make supersteps quicker.

## What we tried

- **Yielding the network.** Before each MiB, an upload waited while the links had bulk data on its way. So that it could not
  starve, it waited in all for at most one or three times as long as it had worked.
- **Yielding the processor.** The thread that saves ran with a niceness of 10.

Six one-thread workers ran `checksum` on `generated:web?scale=22`, each behind a link of 200 Mbit/s, with SeaweedFS
beyond those links. The graph took 202 MB. This was a development build on a heavily loaded machine, so differences of
a few percent mean nothing. Each figure is one run.

| Policy | Checkpoints | A superstep, ms | First checkpoint, s |
|---|---|--:|--:|
| No saving | | 463, 441 | |
| No yielding | By default, in 60 supersteps | 490, 494 | 3.5, 3.9 |
| Network, three times | | 512, 519 | 4.6, 6.3 |
| Processor | | 495, 500 | 3.5, 4.8 |
| No saving | | 443 | |
| No yielding | Every 5, in 40 supersteps | 559, 550, 560 | 4.9, 5.1, 4.7 |
| Network, once | | 583, 575 | 5.4, 4.8 |
| Network, three times | | 560, 549, 592 | 4.8, 5.0, 4.8 |

## The decision

Neither policy made supersteps quicker, and yielding the network delayed the first checkpoint under the default
interval. So uploads do not yield. Saving cost about 9% of a superstep by default, which bounds what any policy could gain.

The likely reason is that the pause comes at the wrong place. A bucket's writer collects 8 MiB and sends them in the
background, which takes a third of a second on these links, so the bytes do not flow at the moment for which the upload
waited. A better policy would have to pause within a request's body, or give the upload's socket a low priority, and
`object_store`'s client offers neither. A waiting upload also holds one of the cluster's few permits, which would delay
a large job's checkpoints further.
