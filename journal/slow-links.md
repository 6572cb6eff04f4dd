# Machines whose link is slow or lossy

**Problem.** With 8 workers at 400 Mbit/s, one link at 60 Mbit/s made a job take 5 times as long and was never noticed, and two
workers that lost 20% of their packets made it take 8.8 times as long. The rule for stragglers sees only computing, and counts in
supersteps, of which one can take many seconds on a lossy link.

**The evidence.** Each member reports the bytes and the time in transit on each link. The coordinator adds them up by pairs of machines
in windows of half a second. A machine is judged only by what the others report, and each of them compares it with its other peers, so a
slow machine accuses nobody. A machine with k times the bytes is allowed k² times as long, since its bytes also queue behind each other.

**What failed.**

- *Over two thirds of the peers must find the machine three times as slow, from the first window of an episode on.* This passed a fluid model
  of the network, and found the real link at 60 Mbit/s. On real TCP with 20% loss it evicted nobody in 50 s. I had guessed that loss slows
  every connection. In fact most got through a superstep in one to three times the usual time, while one or two stalled for seconds, and
  they were different ones each time. So excess time is now summed for each witness over spans of several lengths.
- *A witness notes only traffic that takes over twice as long.* That hid most of the evidence: 2.5 s after the fault the two lossy machines had
  from one to five of seven witnesses. A witness now notes 1.5 times. The factor of two by which sound machines differ is applied to the time
  that the job waits instead.
- *Windows in which nothing arrives do not count*, so that a paused machine stays. One stalled connection then delayed a verdict by 4.5 s.
  A window is now left out only if the machine is silent to most of its peers.
- *Whether the members are blocked is looked at once a window.* Supersteps of exactly one window's length then hid a slow link for good.
- *Small frames are overdue if no byte is acknowledged for a while.* A link that trickled at 1,000 bytes a second was then never measured. All of
  the bytes must now be acknowledged.
- *The next restart costs as much as the last.* With one lossy machine left the restart took 4.8 s, and without it 0.14 s. The second eviction came
  8 s late, and the job took 37 s against 18.4 s without faults. The estimate is now scaled down by the machine's slowdown.
- *A machine with several workers at fault for broken links always goes whole.* In 5 of the simulator's 10,000 runs the job then never ended, and in the two that
  I traced too few workers were left each time. Once a job has had to take such a machine back, it evicts single workers until it advances.
- *Two workers at fault are enough to evict their machine.* In the simulator's seed 5639, two workers of one machine each lost one link, and the third went with them.
  A machine that has a sound member now goes only for three broken links or more.
- *The same proof is enough on any network.* The test of an evenly lossy network took no checkpoints, so it was the cost of a rollback that kept its
  machines. With a checkpoint every 2 s, a run of bad luck evicted a machine in 86 of 160 runs of two minutes on the fluid model. The proof now grows
  with the time for which the other links stall the job. With the two changes below that left 17 runs, all with a fifth of the transfers stalling, and 16 of them on three or four machines.
- *A restart takes 2 ms a member until one has been timed.* Before the first checkpoint it loads the input again. A link that was slow for 2 s then cost
  20 s of loading in the model.
- *A window's typical speed is that of the paths which carried bytes in it.* When supersteps were much longer than a window, only the slow machine's paths
  did, and it was compared with itself. Idle paths now count as fast, so that their speed in earlier windows is used.
- *A machine's share of the bytes is taken over the whole attempt.* One whose share rose fourfold was then evicted for it. Older traffic now counts half as
  much with each superstep.

**Result.** `bench/bad-network` ran on a host with a load of 60 to 130 on 32 cores, where the job took 18.0 to 20.0 s without faults, so the target was 32 s or more.

| Fault | Seconds | Evicted |
|---|---|---|
| Two workers lose 20% | 25.3, 26.6, 26.8, 30.1; 28.7 if from the start of loading | Those two, together |
| One link at 60 Mbit/s | 22.8, 27.6; 25.4 if from the start of loading | That one |
| All links lose 2% | 22.0, 24.5 | Nobody |

**Backing off.** An eviction for slowness has helped if supersteps then take at most 80% of the time, and one for broken links if the job runs
undisturbed for 12 failure timeouts. Until then it doubles the evidence that the next needs. For slowness the first doubling is skipped, because the worse of
two lossy machines often hides the other. For broken links the evidence is attempts without progress, so a job that advances between
breaks keeps its workers; a machine that most peers cannot reach still goes at once.

**What is left.** Of two machines, neither can be blamed. Evidence is not carried from one attempt to the next, and the time that it takes to
make connections is not measured, so two lossy machines sometimes cost two rollbacks.

## On 25 real machines

No worker was evicted in nine jobs of 200 workers. But in several of them the status named three or four machines at a time as slow or lossy, for up to
two fifths of the job, while supersteps took less than three times their median. Requiring proof before the status names a machine did not end that.
We did not find out whether those machines shared a congested host. Their evidence reached the strength that an eviction needs, so the margin against
evicting them is thinner than the model suggested.

## A worker that does not run is not a slow link

**Problem.** A fault test stops and continues one worker. On a host with a load above 100, that worker's whole machine was evicted for a slow link. A link counted
all the time until its bytes were acknowledged, and a process that is not running acknowledges nothing. The rule for silence did not help, because the worker ran for
a moment in every window. Machines that are short of processor time are the likely cause of the names above too, but we have not run on them again.

| Option | Outcome |
|---|---|
| Ask the kernel whether the peer's kernel has acknowledged the bytes | Not built. A narrow proxy would look like a paused process, and a host that stops a whole virtual machine stops its kernel too |
| Judge a machine by its median worker, or without its slowest | Not built. Loss stalls one connection at a time, so this hides evidence, and it does nothing when the whole machine is starved |
| Each member tells the coordinator how long it was absent | Not built. A paused member's reports are late, but so are those from behind a lossy link |
| Each member tells its peers, in every segment's header | Chosen. It costs 8 bytes a segment, and a blocked thread wakes every 5 ms if its member has links to other machines |

A member is *absent* for the time by which a poll of its links is late. Both ends leave that time out. A peer learns of it only afterwards, so it counts the time
at once and takes it back, and all pauses together then add no more than the longest. For one long pause, the coordinator leaves out a worker that is silent to most
of its peers while another on its machine is not.

**Result.** PageRank ran on six machines of two workers, and both workers of one machine were stopped again and again for 15 s. The table counts the statuses,
of about 71, that named a slow link.

| Stopped, running | `--compress` | Before | After |
|---|---|---|---|
| 40 ms, 60 ms | `auto` | 0 | 0 |
| 100 ms, 20 ms | `auto` | 58 | 0 |
| 100 ms, 20 ms | `never` | 58 | 0 |
| 300 ms, 50 ms | `auto` | 58 | 0 |

Compression made no difference in the one case that compares it. Real faults are found as soon as before. These are the seconds from the fault to the eviction
in `bench/bad-network` with 200 iterations of PageRank, which takes 15.6 to 17.4 s without faults in a debug build:

| Fault | Before | After |
|---|---|---|
| Two workers lose 20% | 2.5, 2.6, 3.0, 3.5, 7.7 | 2.6, 2.8, 2.9, 3.1, 5.2 |
| One link at 60 Mbit/s | 2.6, 3.0 | 2.5, 2.6 |

One run on cores that compilers also used found the same machines, but missed both targets, with 51 and 53 s against 43 s. A machine that is both starved and slow
has part of its delay excused, so it may be found later. A machine that is only starved is left to the rule for stragglers. The first 10 ms of each pause still count
against the link, or up to 34 ms where a machine has one worker.
