# A doctor that ends in time, and names machines

On 800 workers, `doctor --exchange-bytes 64MB --rounds 5` had not ended after 70 s and had shown nothing. Each step was
bounded, but the whole was not, and a step's times were reported only at its end.

## The time limit

Three processes keep it, because each of the others may hang. The doctor makes all its requests on one thread and watches
the clock on another. The coordinator has the limit in the job's spec, so a doctor that is killed leaves no job. The
members stop by themselves, so a frozen coordinator does not leave them loading the network. The limit replaces the
minute in the queue, and the rule that gave an exchange up below 2 MB/s a worker.

With one of 8 links at 60 Mbit/s, the rule that the job page uses for whom a barrier waits named all 8 workers, since the
slow one and its peers wait for each other. The doctor therefore keeps only those with the most waiters.

## Slow and lossy machines

Slowness is judged by the rule that jobs use, on all of the checkup's traffic at once. Loss comes from each connection's
`TCP_INFO`. A machine's own counters were not tried: they would put the retransmissions on the senders, which are the
peers of a machine that loses what it receives.

Eight network namespaces had one worker each and 400 Mbit/s (47.7 MiB/s) from `tc tbf`; `nft` dropped single packets. The host was
heavily loaded by others. The doctor had its default sizes and rounds, and named no machine but the faulty ones.

| Fault | What the doctor said |
|---|---|
| None, with or without the limit | All is well |
| All links lose 2% | All is well; 2.7% retransmitted |
| One machine receives at 60 Mbit/s (7.2 MiB/s) | It receives 8.7 MiB/s against 53.5, and 13.9% to it are retransmitted |
| One sends at 60 Mbit/s | It sends 10.6 MiB/s against 51.7, and receives 7.7 against 50.6 |
| Two lose 20% of what comes in | 20.4% and 20.1% to them |
| One loses 3% of what comes in | 3.1% to it |
| One loses 5% of what it sends | 5.1% from it |

With four workers in each namespace and a relayed exchange, it named the slow machine, the two lossy ones, and nobody
without a fault. At 20% loss a connection once fell silent and ended the checkup, which blamed both of its ends. Such a link
now counts against the lossy end alone.

Two things failed at first. A machine that only sent slowly was named in both directions, because a sender times its bytes
until they are acknowledged. The machine's own times now settle the direction where they can; behind `tbf` they did not, as the table shows.
And the typical rate once came out as 0, because on loopback the receivers had timed no bytes at all. It now uses both ends of each path.
