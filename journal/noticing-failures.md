# Noticing a frozen worker

**The problem.** A worker that was frozen, or whose machine had lost power, held its job up for the whole failure timeout of 5 s, and the report counted that as
`compute`. A shorter timeout was no answer. At full size, connections between sound workers were silent for seconds, and hosts took up to 40% of the processor time.

All figures here are from one machine of 32 cores that had other work. Its load average was between 20 and 180, unless a section says otherwise.

## The rule

A member is given up early only if **nobody** hears it. A stalled connection silences one path, and a frozen process silences all of them.

- The coordinator's own silence is the clock. A worker's report says for how long its executor has been silent, so an executor that is frozen alone counts too.
- Peers confirm it. Each reports the neighbours whose ping is overdue. That needs no new packets, since links already ping every 0.75 s.
- One peer that still hears the member is a veto. Most witnesses, and at least two, make the wait 1 s, and fewer make it 3 s. A machine is one witness.
- A peer that misses most of its neighbours, or whose own reports are long overdue, counts neither way.
- The wait is at least three times the longest silence that has ended on that machine within a minute, and twice that of any false alarm.
- A member that the job cannot spare is waited for, since a pause would gain nothing.

| Option | Why not |
|---|---|
| Ping more often, so that peers can time the silence themselves | Among 800 workers each has about 107 links. By our count, pings and replies at 250 ms would be nearly 7,000 small packets a second for each machine |
| Let the coordinator ask peers to probe, as SWIM does | It adds a round trip and two kinds of message, for what the reports can already say |
| Fit a distribution to the gaps, as the phi accrual detector does | Nearly all gaps are the same 100 ms, and the few that matter are outliers. The recent maximum uses just those |
| One history of silences for the whole job | Among 100 machines, one is always stalling, so all would get the whole timeout |
| Notice at a fifth of any failure timeout | A user who sets 60 s expects a pause of 30 s to cost nothing, and the pages promised that. So the default became the range `1s..5s`, and one time keeps its meaning |
| Evict the member | That bars it. It is only marked as lost in the membership, until it and its executor speak again |

## Measurements

`checksum` on a million edges, with default settings. The time runs from the fault to the coordinator's log line of the next attempt.

| Fault | Before, 3 runs | After, 6 runs |
|---|--:|--:|
| SIGSTOP of one of 8 workers and its executor | 4.91 to 4.93 s | 1.05 to 1.11 s |
| Of its executor alone | 4.91 to 4.95 s | 1.05 to 1.10 s |
| Of a machine of 8 workers, among three with relays | 4.96 to 5.00 s | 1.03 to 1.11 s |
| One of 8 network namespaces is cut off | | 1.05 to 1.17 s |
| SIGKILL | 6 to 7 ms | 7 to 8 ms |

Among 800 workers a report is due only every 0.9 s, and that is added before a silence counts. A worker then goes after 1 to 1.9 s. That follows from the rule and was
checked on the state machines, but has not been timed on real processes.

| Without a fault | Time | False alarms |
|---|--:|--:|
| 8 workers on two cores, joined at once by 24 spinning processes | 4 × 20 s | 0 |
| The same with 100 | 4 × 20 s | 0 |
| 8 namespaces with full links of 20 Mbit/s, all of which lose 10% of their packets | 60 s | 0 |
| Two of them lose 30%, also to the coordinator | 60 s | 0, and both went as lossy |

**Nothing was cut between a kill and the next attempt.** The probe, the diagnosis's wait of 2 ms and the append to a log in memory take 7 ms together.

**`seconds.recovery`** was 0.02 s for a freeze that cost 4.9 s. It is now within 0.2 s of the time to notice, because members report a barrier a little after it.

## What went wrong

The simulator's scale `--silence` found the last three.

- **A member whose connection had closed was given up in every step,** without time passing, because only connected workers could be marked.
- **A peer's veto was first dated,** to the time of its report less the ping interval. It then lapsed 130 ms after the report, which is less than the gap between reports.
- **A peer lost its veto as soon as its own report was a millisecond late.**
- **A frozen executor taught the detector to wait longer.** Each of its worker's reports dated the silence a little differently, which looked like a silence that had ended.

## False evictions

The audit had left two kinds open. Both were reproduced in network namespaces, with links of 20 Mbit/s and a failure timeout of 2 s.

**The busiest relay was taken for a slow link.** Three workers stand in the rows `0 2` and `1`, so the path from 2 to 1 carries only the notes that end a round. Those cross in no
time, and each witness compared rank 0 with that path. Paths with under a sixteenth of the bytes of a witness's busiest no longer set the usual speed.
Before, 4 jobs of 4 had an eviction within 14 s. Now none of 4 has.

**A sound worker went in place of a lossy one** when an attempt began. A complaint that no other witness bears out was turned on the worker that made it, and
no traffic had been timed yet. The kernel's counts of retransmissions, on the paths between each end and third machines, now decide first.
With one of six machines losing 35%, a sound worker went in 5 jobs of 18 before, and in none of 24 now.

## Two tests that fail on an overloaded host

The load average was between 300 and 550 during these runs. **Neither is fixed.**

**`a_relay_that_stops_reading_for_longer_than_the_timeout_neither_blames_nor_is_blamed`** fails in a few of 20 to 30 copies that share two cores. In both failures that we traced,
one thread held a link's lock for 1.5 to 2.5 s, against a timeout of 1 s. The background thread ran all the while, and passed over that link 83 and 131 times.
Nobody else can ping on a connection whose holder may be in the middle of a record, so a fix needs a second channel for signs of life. The test now fails at once instead of hanging.

Our first guess was that a starved member pings too seldom, because it timed its pings by the clock that stands still while it does not run. That was a bug, and is fixed, but it is not
this test's cause: side by side, 1 copy of 18 failed without the fix and 4 of 18 with it.

**`a_relays_link_that_fails_one_way_costs_one_of_its_ends`** passed 6 times of 6 with two copies and 20 spinning processes on two cores. It failed with three copies and 24, mostly before its
fault was dealt. The logs show workers that were silent to the coordinator, and executors that were silent to their own workers, for the test's whole timeout of 2 s. A single failure timeout gives those up, as it promises.
