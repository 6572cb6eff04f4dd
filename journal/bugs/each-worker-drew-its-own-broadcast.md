# A master step that drew a random number gave each worker another

**Harm:** wrong answer. **Status:** fixed before any release had it. **Found by:** a review of the interpreter, and then a job on three workers.

**How it showed.** An interpreted master step broadcast `random.randrange(10**9)`, as one does to choose a pivot. The job was done, and each third of the vertices had read another number.
A master step that ended the job by chance made the workers disagree on the end, which cost an attempt.

**Cause.** Each worker merges the aggregates and runs the master step for itself. That is right for compiled code, which depends only on its arguments. The interpreter allows `random`, and any package.

**Fix.** If an interpreted program has a master step or an aggregator, all workers take the first one's aggregate and decision. Seeding the generators alike would not have covered a clock, or a generator that the step makes.

**Test.** `test_all_workers_follow_one_master_step_that_draws`.

**Cost.** Such a program has one more round of notes in each superstep, which was not measured.

**Limit.** Every worker still runs the step, so one that prints a random number shows a line for each worker.
