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
