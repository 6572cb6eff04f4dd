# Control at a thousand workers

**Problem.** The coordinator is off a superstep's path, but it was sent and sent back things that grow with the
cluster, and it looked at every worker for each report. At 800 workers it used a whole core.

## Measured

One real coordinator and real worker processes on a shared 32-core machine, with a folder in memory as the store.
The executors were a throwaway script that computes nothing, holds each permit for 15 ms, and ends after 20 s; one
worker is killed at 15 s. One run each. The load average was 10 to 20 before and about 100 after, so times are rough.
*After* is `46df505`; two later savings of messages were not timed.

| | 800 workers, 72 partitions and 9 graph files each | | 1,000 workers, a small graph | |
|---|--:|--:|--:|--:|
| | before | after | before | after |
| The first plan, to each member | 131,596 B | 3,240 B | 61,963 B | 3,966 B |
| The plan after a loss, to each member | 775,373 B | 4,159 B | 212,858 B | 4,163 B |
| An attempt's entry in the log | 146 kB | 42 kB | 80 kB | 53 kB |
| The coordinator's CPU time | 20.7 s | 7.5 s | 17.8 s | 6.5 s |
| Its peak memory | 311 MiB | 63 MiB | 121 MiB | 62 MiB |
| From the kill to the last member's `Begin` | 0.46 s | 0.09 s | 0.19 s | 0.05 s |
| Checkpoints in the run | 14 | 7 | 15 | 7 |
| One checkpoint (its turns of 15 ms alone take 0.38 and 0.48 s) | | 0.49 s | | 0.59 s |

Part of the CPU time saved is the rarer checkpoints. Of what is left at 800, 3.5 s is the machine's own thread. A
quarter of that is waking others, and most of the rest is looking up members and their files in each step. The other
4 s is the two threads of each connection, which were kept: they spread the cost of packets over the cores. A second
run had 0.23 s from the kill to the last `Begin`.

## What changed, and why

- **A plan for each member.** Owners go as runs; addresses are the neighbours'; files are those that hold its own
  partitions. Owners as runs still grow with the cluster, by about 3 bytes a member.
- **Steps are shared, and permits do not wait for them.** All members report the same news at once, so a step
  that a report asks for waits 10 µs for each worker over 100. Answers from the store and lost connections do not
  wait. A freed permit goes to the next in line at once, in a time that does not grow with the cluster.
- **Reports** and heartbeats come once a second from each of 1,000 workers. A frozen worker is thus missed no later,
  but a live one may be late by 4 s rather than 4.5. Four members report ten times a second, which keeps the
  superstep fresh. Standbys get heartbeats only.
- **Searches.** With a leader there is no polling. But a store that is slow for half a failure timeout puts the leader
  in doubt, and then all workers listed it, by arithmetic 1,300 times a second for 1,000: a flood just when it hurts.
  They now spread over 3 ms for each worker, a slow search spaces the next, and a new leader waits that much longer.
- **Probes** of the store come once in a failure timeout, at a random phase. Leaving out those who wait for a permit
  was rejected: when no worker reaches the store, only the holders would say so, and be evicted.
- **Publishing** keeps 64 copies in flight whichever ends first; before, the oldest held up the rest.
- **A wave of losses.** The first verdict is as quick as ever. If another loss follows within 0.5 ms for each member,
  the next waits until none has come for that long.
- **Stragglers** were measured against the median, and among 1,000 machines somebody is always 2.5 times that. Now the
  delay is against the slowest member that would stay, all slow ones go together, and only when they have cost as much
  as the rollback will and enough supersteps are left. The 2 ms a member for a first restart is a guess.
- **The checkpoint interval** counted one member's cost. But members upload in turns of 32 permits, and a barrier waits
  for whoever is uploading, so each further turn adds the mean. That is reasoned, not measured on real supersteps.
- **Partitions.** Beyond 256 workers the floor of 16 each falls to 4,096 in all, and at least 4 each.

**Left alone.** 32 permits: at 15 ms each they are 2,000 requests a second, and 32 workers at 100 MB/s already
exceed a dozen store machines. A report's list of graph files, and the 193 kB of a checkpoint's entry at the target.
The listen backlog and the limit on open files were raised already.

## The simulator at 2,000

`--workers N` runs one job through, in a drawn order, a kill, ten kills within 0.8 s, a freeze of 30 s and a member
cut off from its peers; then a slow store and the leader's loss. Only victims may leave, the ten may cost two
attempts, other losses one, and the last two faults none. The test suite runs one seed.

| The most in 40 seeds | 2,000 workers | Bound |
|---|--:|--:|
| Requests to find a coordinator, when all start at once | 6,015 | 8,000 |
| Searches a second, with a slow store or no leader | 577 | 700 |
| Probes a second | 439 | 716 |
| Requests a second for the graph and checkpoints | 1,383 | 2,500 |
| Requests an attempt for those, the log and the input's list | 6,032 | 24,500 |
| Requests an attempt to stage the output | 1,994 | 2,050 |
| Copies that a leader asks for, to publish it | 1,988 | 2,050 |
| Members that save or restore at once | 32 | 32 |
| Bytes to a worker to begin an attempt | 7,592 | 11,000 |
| Bytes in a report | 203 | 400 |
| Messages a second to and from all coordinators | 27,017 | 32,000 |
| Links of a worker | 93 | 176 |

Alarms went into a heap, and for these runs time has a grain of 2 ms, so that a member takes a leg's frames in a few
turns. A seed still takes about 20 s, much of it in polling 186,000 sockets.

**It found** that probes reached 717 a second on a slow store, twice: the first fix halved their rate but left them
in step. And that a new leader gave up on members whose search was held by a slow store (4 seeds of 200, on 200
workers). Part of that was new, as the rest after a slow search was added to its length; and the leader now also waits
while members are still coming in.

**Two of its own checks were wrong.** A leader that takes over a commit asks for every copy again, so requests to the
output were counted for each leader. Now only the copies are, and a takeover fails the run unless the leader was killed.
And the guard against a spinning process took 93,000 links made at one tick for one.

**The small seeds,** dealt anew, found three more faults in a million:

| Seed | Bug | Fix |
|--:|---|---|
| 194271, 289856 | With two workers cut off, a greedy cover evicted three, too many to go on, again and again | The only partner of a member goes first |
| 555249, 569352 | A young worker's spaced searches made it late, and a job failed for the memory that it had | Spacing is at most a quarter of its age |
| 880769 | A new leader showed the superstep that a halted member had reached meanwhile | It is held if any member was halted |

The first form of that last fix held only what was shown, not what was logged, which 20629 and 869702 found. **At
`1cd21b5` seeds 0 to 999,999 all pass,** as do 40 seeds on 2,000 workers. Four new planted bugs are caught: all graph files
to every member, searches that are not spread, an attempt for each loss of a wave, and ranks that shift.

At `a2756b5` one of those seeds failed, 373419: a halted job whose members had all finished was then stopped, and showed
their last superstep while it was still paused. The held figure now goes into the log with the stop.

**Not covered.** The simulated store never queues, and messages cost no time to send. Stragglers have only unit tests.
