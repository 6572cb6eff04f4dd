# A move must pay

## The problem

With [shares](shares.md), three of four jobs without faults on 16 machines made a move that took 8 to 12 s, and those jobs took 1.3 times as long as with `923f5424`. On 100 machines one move took 35 s.
The figures below come from the logs and the kernels' counts of [those runs](where-the-time-goes.md). Nothing was run on separate machines after the change.

## Where a move's time went

| On 100 machines | Seconds | Cause |
|---|--:|---|
| The checkpoint | 0.6 | |
| The leaver hands over | 4.8 | It sent 1.2 GB. The rule would have let the others read that from the input, but the load's shuffle had been long |
| Transfers | 18.0 | The same move relieved about eight more machines, and gave two that had recovered their shares back. Those took 1.7 and 1.4 GB. One got nearly all from its neighbour, over one link at 70 MB/s, while 98 machines idled for 7 s |
| The plan | 5.7 | Those two planned nearly a whole share each |
| Restoring, and a first superstep that took 3 s more | 4.7 | Fresh pages, and no history to compress against |

Giving those shares back gained about 1% of a superstep. It came free with the relief, since the rule priced only what a member shed.
In the one move on 16 machines whose logs we have, the transfers took 12.8 s, and the machine that shed had measured as 5.8 times as slow. In a job that moved at superstep 24, the supersteps had been long only from 16 to 19, and had lost about 3 s.

So a move takes about as long as reading did, times the largest part of a share that one member gives or takes. The old estimate was near that. The mistake was to move once a third of it was lost.

## The rule

It is ski rental. A move is made once the job has lost its cost, and if the supersteps that are left can win that back.

| Change | What it gains by itself |
|---|---|
| A slowness is expected to last as long again, where it was three times. Soundness keeps that credit | A spell must be three times as long to cause a move. All three moves on 16 machines came after losses of 3 to 5 s, against a price of 10 or more |
| The loss is summed over the shortest windows, as in CUSUM | Means over long windows hid that another machine is often last. Not measured alone |
| The price has what any member takes, a leaver's hand-over, and two supersteps | The move on 100 machines is priced at over 30 s, where it was about 20 |
| Relief and the return of shares are also weighed apart | The 18 s of transfers are not bought with the relief. By the counts, relief alone needed 7 to 11 s |
| The loss must exceed three standard deviations of the windows before it | With even loss of 2% on three machines, three moves in four minutes became none |
| What is shed goes to the least loaded. Members within a tenth of the level counted as equal, and the nearest took two partitions each | The most that a member takes and plans is halved. The link at half speed got its share back only with this |
| A slow link's share follows from the exchange's time, and members that only wait for it are discounted as it is | A link 6.7 times as slow costs under 1.25 in the scripted test, where it cost 1.31 |
| In the load, the rest of the job counts as three times the reading and not six, the shuffle of what is shed is priced, and the last of equal machines counts as 1.5 times the mean | No new attempt for machines that are 1.3 to 1.6 times as slow. On 100 machines, that shuffle had taken 8 s, which we had put down to readers that drift from owners |

On the trace of stolen time, the supersteps took 82 s with one move, against 130 with none and 106 with the old rule's four. That is 0.64, and it was measured before the last three changes to the supersteps' rule.

`bench/bad-network --scale 19 --megabits 30 --iterations 200` ran once for each figure, on a busy host. A machine that stalls for half of every second costs 1.18, against an aim of 1.3.
A link at half speed costs 1.30, against an aim of 1.15, and cost 1.28 before. Of the 20 s that are lost, 4 go before the move and 2 in it. The rest is lost because nine partitions of 16 still send 0.66 of the bytes, where seven would be right.

## The first prices were too high

On 16 machines, one was busy twice as long as the median in 48 of 50 supersteps, and [kept its share](where-the-time-goes.md). A scripted job with that run's figures and eight workers a machine did the same.
It had lost 25 s at its end, against a price of 22 to 24, where its move takes 7. That price was half of the reading's 31 s, which had mostly been a wait for the store.

| Rule, in the scripted job | Supersteps with their move, in six runs |
|---|--:|
| A move is priced by the reading | 73 to 76 s, with no move |
| It is priced by the shuffle, the build and the plan, for the part that moves, and at a whole plan at least | 66 to 68 s |
| Also, a slowness that spans three quarters of the attempt's supersteps is as old as the attempt, up to three times its own length | 60 to 61 s |

The second row prices half a share at 10 s on 16 machines and at about 18 on 100, where we saw 5 to 8 and about 16. It knows nothing of a link's speed, so the first move on narrow links can cost more than its price.
The third row does not move for a machine that is three times as slow for the first 8 s, since long first supersteps raise the price too. We did not count the reading as a first window, because a mostly idle machine loses little to its host.

With the trace of stolen time, bursts, and moves of 9 to 23 s, 100 machines took 100 to 147 s with shares and 136 to 172 without. Most of that comes from the load's shares. **A move in the supersteps only about breaks even there in a job of 50 supersteps,** and the last machine stays three times as busy as the median.
With five of 100 machines at 1.9 and 2.3 times the usual time from the first superstep on, one move shortened 96 s to 90 and 114 to 92. Bursts alone caused none. These runs had one worker for a machine.
Relief used to wait whenever the latest window alone suggested that somebody should leave, which among many machines is nearly always so. It now takes two windows. With three, a worker that had just become five times as slow was relieved instead of left out.

The load's rule had two faults, both from the takeover of splits.

- **The time to read an edge included the wait for the last reader,** so all machines had the same. A worker that ran 2 ms in 42 coded for 0.4 s beside the others' 0.025, which is too short to count, and kept its share. Members now report their own time.
  That time also shows a slow server of the store, so it must differ by a factor of 2.5 and not 1.5. We have not measured that factor.
- **In a wide job, that wait counted as work that a new attempt loses,** and only the quickest reader's time as reading. We found this in the code. Linking no longer counts as lost either, since connections are kept.

The leader's log has these figures as `move_weighed`, and `lockstep_timing=trace` has them for each window.

## What failed, or was not built

- **Shedding a quarter more than a slow link's speed implies** suits real traffic, which goes with about the 0.73th power of the share, since messages are combined. But behind a large token bucket such a link seemed sound, and a second move followed.
  The margin is a tenth.
- **Asking a gain of a tenth for a share that returns in part** left a recovered machine with an eighth of its share.
- **Doubling the evidence by time instead of by windows** did not make two lossy machines leave sooner. Their own swings count as the noise that they must exceed.
- **Computing on while takers fetch** needs a transfer outside the rounds, and room for two layouts. It would hide the transfers, and leave the plan and the restore, which are 5 to 11 s.
- **Takers could read from a sorted input,** and spare the slow machine's link. After a loss that took 2 to 3 s on 100 machines, but up to 15 s on 16, where few of the store's machines hold one machine's files.
