# A plan on 800 workers

**Problem.** On 100 machines the first plan ended 7 to 9 s after the last build, against a limit of 2.1 s. Half of the cores were idle, and the kernel took as long as the engine. Each later loss paid about 2 s again.

**What the time is.** On 32 machines the mean one was busy for 4.5 s of the plan, of which page faults took nearly half. The slowest needs about twice as long.
The plan therefore lasts about as long as the slowest machine's own work, and rounds matter only where they follow each other with nothing between. The pool of pages took the plan there from 7.6 s after the last build to 5.0. This page is about the rest.

**The bench.** One host hides what grows with the width, since its jobs have a few hundred partitions and the main job has 16,800. So `crates/engine/examples/plan_at_width.rs` gives one row of members real shares of
86 million edges from 257 copies of `web24`. A second row without edges owns all other partitions. The senders and relays then do what they do at full size. The owners do not, since they have a hundred times too many partitions.

## Processor time

These are milliseconds of one sender and relay, in rows of four, on a host with a load of 150. The parts are from one profile of each version, and vary by about a fifth from run to run.

| Change | Before | After |
|---|--:|--:|
| Finding the sinks among the send indices, which a loop read backwards, 64 at a time | 46 | 7 |
| A block is cut at the ends of 400 stripes. It was cut at those of 16,800 partitions, and the runs were joined again | 95 | 40 |
| Senders, relays and owners divide their mirrors by one loop, on the 16 bits that are stored. It counts bits in place of a table, and deals eight out with one shuffle | 235 | 135 |
| A tile is divided by a loop for each length of row | 78 | 30 |
| Zeroing and copying. Pages are no longer zeroed before they are filled, but the copy then takes the misses, and the new loops copy more | 111 | 130 |
| Small lists share a page of 8 KiB, and a frame is allocated once | 125 | 85 |
| Elias-Fano coding writes four low parts at once | 86 | 75 |
| **The whole plan in user mode,** as the median and range of 12, in turns | **1,365 (1,180 to 1,510)** | **980 (900 to 1,180)** |
| Its wall time, in seconds | 3.0 (2.8 to 3.2) | 2.3 (2.1 to 2.6) |
| Its fresh pages, in MB | 520 | 420 |

A build also counts its rows by partition, in runs of about 16. It now scans for the end of a run before it searches. That was not timed by itself.

## Rounds

| | Before | Now |
|---|---|---|
| A first plan | Lists; census; whether sinks pay; sinks to relays; sinks to rows; the input's digest; the edges | Lists; sinks to relays, with all the notes; sinks to rows, if there are relays |
| A kept plan | The offers, two to five more, and the edges | The edges are counted with the offers |

Hubs add a round to each. Four more follow any plan: one for the coding's memory, two for shared memory, and one that reviews the input. The replies about sinks are now sent before it is known whether they pay, which wastes a bit for each mirror
on a graph with few sinks. [The checks](checks-of-the-edges.md) compare the same sums as before. The logs of 32 machines suggest under 0.1 s for a bare round, so the gain is at most 0.4 s.

**The main job's first plan did not overlap the build at all.** Only attempt 1 wrote its tapes while others built. The main job loses a machine in its load, so its first plan is in attempt 2, which began with the round of the offers.
All waited there for the last build, to learn that nobody had a plan. An attempt that builds every partition now plans as the first does. Its survey has compared the input already, and the census compares the digests again.
That gains the difference between the slowest builder's plan and the slowest planner's, and at most the build's tail of 3 s. It was not timed.

## After a loss

- **An owner rewrote all its receive maps,** which have 15 million places, although a lost machine changes one run in a hundred. It now rewrites only the groups in which a run changes. A member without guests took 60 to 80 ms in the bench, and now takes 40 to 50.
  The bench understates this, since its real owners have few runs.
- **Relays combined the guests from a 64th of the graph on, however little was left of the job.** That rewrites every relay buffer and receive map, and adds two rounds. On 32 machines such a plan kept the mean machine busy for 0.8 to 1.2 s.
  The main job's third loss brings the guests to a 49th, while the results are written. The limit is now one part in twice the supersteps that the checkpoint leaves, from a 16th to a 64th. That follows from [the earlier figures](guests.md#measurements), and was not timed.

## On eight machines

With all of this, and with the pool of pages, the first plan ended 2.2, 2.2 and 1.7 s after the last build in three jobs. Before both it had ended 4.4 s after it. The versions took no turns,
and those runs cannot tell the pool's part from the rest. The plan after the frozen machine took 1.1 s instead of 1.3.

## What failed, and what is left

- **We guessed that loads were held back behind stores,** as on hosts that disable speculative store bypass, and read eight items before writing any in the plan's hottest loops. None got measurably quicker, and this host does not disable it.
- **Numbering is the largest part, at 0.25 s of a sender and relay.** A stripe's bitmap does not fit the second-level cache, so we dealt its ids into windows of 65,536 first. That took 7.2 ns an id with a bitmap for each window and 8.0 with a radix sort, against 7.5 to 7.8.
  The loop is bound by its instructions on a shared core.
- **The tape is written twice,** once whole and once in lanes, and the rows' targets are copied once more. Writing it only after the replies would save about 75 ms and 110 MB. It needs the blocks to stay in memory, and so a second path for those that do not.
- **A relay begins when its row has ended.** It could merge each partition as its lists arrive. Its 100 MB a machine already leave while it merges, so that would hide about 0.2 s.
- **Guests over a quarter still make all plan afresh,** even if the job has only its results to write. On eight machines the third loss does that, and its plan takes 3.6 s. That limit could follow the supersteps that are left too.
- **Histories could outlast a loss.** The two supersteps after one send their values whole, but in the trace of 100 machines they took only 1 s more together.
- **Uncombined guests do not show in that trace.** The median machine computed for 0.45 s in a superstep before the loss and after it.
