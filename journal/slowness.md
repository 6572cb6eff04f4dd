# One measure of slowness

**Problem.** On 100 machines the mean worker computed for 17 s and waited for 84. A member's busy time leaves out a slow link, and the time in transit leaves out slow cores. So two detectors gave two answers, and the status blamed the links of 25 machines where five had slow hosts.

**Choice.** Each member counts, for each link to another machine, how long it had nothing to do while that peer owed it a frame or room for one. `job/slowness.rs` gives each machine the median over the machines that waited for it,
and divides that by its work. The history and the job's page show it. [Shares](shares.md) are set by it.

| Option | Verdict |
|---|---|
| Charge each barrier to the machine that came last | Not built. Of five slow machines it sees one at a time, and it needs a report for each barrier |
| Split a wait among the peers that it is for | Not built. Five machines that are each twice as slow would each show a fifth of their delay |
| Subtract what the machine has waited for the others | Not built. A machine with a slow link waits as long as it is awaited, so it would show nothing |
| **Count a wait in full against each, and take the median observer** | A machine with a slow link, or one that is stopped while it waits, accuses all others, and is outvoted |

Where a row has several machines, a member that waits on one hop is awaited for that on the other. So its longest wait on the other hop is taken off, as far as that exceeds its usual one.
At first only a relay's wait for its row was taken off. But a machine that stops between its last frames to two relays leaves one of them a superstep behind, and in 4 of 20 runs that one showed half of the culprit's slowness.
Within one hop this can still happen, since the counts cannot tell it from a second slow machine.

**What it shows.** Eight even machines in `bench/machines/emulate --megabits 200` were awaited for 5.0 to 6.0 s of 16 s, or 4.8 to 5.7 ns for each edge. That floor is the network, which they all share.
With one of eight links at 10 Mbit/s instead of 20, that machine had 1,215 ns, and the others 518 to 841. Each figure is of one run on a busy host.

**For setting shares.** A machine that finishes early is awaited for no time, however early it is. So the measure says who should get less, and only a trial or its busy time says how much more a fast one could take.
The counts are those of the whole attempt, and until the first superstep those of its loading. With two machines, a slow link counts against both.
