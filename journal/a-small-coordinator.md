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
