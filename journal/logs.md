# Structured logs

Lines about a job had its id in their prose at best. An executor's span had the job and the attempt, but only on its main thread, and
a filter of `warn` dropped it. The leader wrote nothing of submissions or checkpoints, and a line for every worker that came or went.

- **A small layer of our own** on `tracing-subscriber`, not its JSON formatter. That nests a span's fields, where operators want
  `.job` at the top, and has no place to mask credentials or to add what holds for a whole process.
- **An executor's whereabouts are atomics,** not a span. Its pool's and its saver's threads log too, and the superstep changes too often for a span.
- **A variable, not an option.** Executors, users' binaries and local clusters inherit it with no further code.
- **Crowds are counted.** With 200 workers, of which 67 left in mid-job, the leader wrote 47 lines in all. One of them stood for 247 comings and goings.
