# A small coordinator

**Problem.** [The snapshot](ledger-snapshot.md) bounded a coordinator by the jobs within the retention, but three things escaped that bound.
A job of a user's program kept up to hundreds of kilobytes of remarks. One open job stopped the snapshot's base for as long as it lived. So did an id that was retried for ever.

**Details stay in the log.** The entry that ends a job already has its whole status. So the ledger drops the printed lines, the aggregators' history and each aggregator of over 512 bytes, and notes that entry's position.
The last 16 such jobs keep theirs, so a client that waits for the end reads nothing. Callers share one read at a time, as they do for an expired job.

**Open jobs are carried over the base.** A job is forgotten once it has *ended* before the base. For one that was open there, the snapshot lists the positions of its earlier entries, and a coordinator folds those first.
An adoption or a restore changes every open job without naming it, so such an entry counts among the job's positions.

| Option | Judgement |
|---|---|
| Write the remarks to the job's history | The log would shrink too. But that write is off the critical path and may be lost, and histories expire while a status does not |
| Keep only a stub of each older job | It would bound the rest of a record too. But every old status would then need the store, and listings and sweeps a second kind of record |
| Encode the open jobs' records in the snapshot | Some forty types would need an encoding that every later release reads |

None of those was built.

**A wrong guess.** Dropping the details seemed enough, but a new leader still held 28 MiB after 50 jobs, and 34 MiB after 150. The allocator had kept the buffers of the entries that it had read.
A coordinator now fixes the size from which those go back to the system, which gave 7 and 8 MiB. One of three such runs gave 7 and 10 MiB.

## Figures

The job was a compiled Python program that sums 64 floats in each of 20 supersteps, which makes a status of 29 KB. These were development builds, on a host with a load of 100 to 400 on 32 cores. The bucket was a mock of S3.
Memory is the anonymous resident set, and the peak is the whole one.

The aim was to run 20,000 jobs. There was time for 2,099 on each store, one after another, and before the allocator's setting.

| Jobs that really ran | In a folder | In a bucket |
|--:|--:|--:|
| 100 | 11 MiB | 20 MiB |
| 1,000 | 27 MiB | 45 MiB |
| 2,099 | 41 MiB, with a peak of 69 | 60 MiB, with a peak of 91 |
| The same after a restart | 34 MiB | 42 MiB |

For 20,000, the example `lengthen_log` copied the entries of one such job, and none had expired. A new coordinator read that log. The builds took three turns each in the folder, and the bucket had one run.

| 20,000 copied jobs | Memory | Peak | Until the first answer | Processor time | The cluster's status |
|---|--:|--:|--:|--:|--:|
| Before, in a folder | 849 to 870 MiB | 899 MiB | 18 to 21 s | 12.7 to 14.0 s | 8.7 MB |
| After, in a folder | 194 to 199 MiB | 226 MiB | 25 to 31 s | 14.2 to 17.0 s | 0.8 MB |
| After, in a bucket | 202 MiB | 236 MiB | 49 s | 21 s | 0.8 MB |

So the start is slower, and an earlier run with the new code took 61 s. The cause was not isolated: the allocator's setting is the likeliest, but only the later build was incremental.

## What still grows

- Each job within the retention takes 10 to 15 KB, and more with many workers, since its record has a line for each.
- The log has the remarks in each of a job's last three entries, and is never shortened.
