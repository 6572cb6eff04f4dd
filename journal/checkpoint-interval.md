# How often to checkpoint

**Problem.** A fixed number of supersteps is wrong for most jobs: a superstep takes from a millisecond to a
minute. The interval should follow from what a checkpoint costs and how often failures come, and neither is
known when the job starts.

**Choice.** Young's rule, `sqrt(2 * cost * MTBF)`, where `cost` is what the slowest member measured for the last
snapshot, plus the mean for each further turn of permits (`control-at-scale.md`). The run's length is unknown, so the MTBF is the job's age over three, or over its failures if it has
had more. The first checkpoint is due at once, since it gives the cost, and with the saved graph it protects
the loading. The interval is never shorter than:

- `cost / 3%`, until the first failure. For a young job this is the bound that holds: Young's rule passes it
  only when the job is about 1,700 times as old as the cost.
- the time that the last checkpoint took to become complete, so that uploads leave the store idle half the
  time. The wait for the graph to be saved is left out, or it would put off the second checkpoint.
- half a second. `cost` leaves out the log entry, the syncs and the deletions, which are most of a small job's
  checkpoint. This figure is a guess, not a measurement.

**When failures outrun checkpoints.** After two attempts in a row that computed but completed no checkpoint,
one is due at a quarter of the last attempt's life, then an eighth, and so on. This also overrides a job's own
`--checkpoint-every`, unless that is 0. A life is counted to the last superstep seen, not to when the failure was
noticed: a silent failure adds a whole timeout, and a quarter of that can be longer than the attempt computed.
The hurry ends with a checkpoint in an attempt that has lasted four such lives.

**Observed.** PageRank on a graph of scale 18 with 4 workers, about 1.7 ms a superstep: checkpoints completed about
every 0.5 s, so the floor decided. Five single faults redid 121 to 156 supersteps each. Nothing here has yet been
measured on a graph large enough for the other terms to decide, and no other rule was tried.

**A large job goes by its whole length.** In the [Lean rehearsal](lean.md) a checkpoint cost 13 s, and one came every third superstep of 23 s, which is 19% of the time. The job was young, so it expected a failure
every four minutes, although it knew that it would run for much longer. A job with a large state now adds what remains to its age, up to four times that age.
