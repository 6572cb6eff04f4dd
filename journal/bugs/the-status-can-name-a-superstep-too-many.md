# The status can name one superstep too many if every process restarts at the end

**Harm:** a wrong figure, until the members report. **Status:** open, with no test yet. **Found by:** reading the code.

**How it shows.** The last checkpoint is named for the superstep after the last, which never runs. A job that resumes from it shows that number, and then falls by one.

**Cause.** `JobStatus::shown_superstep` corrects the number only if the leader knows the last superstep, from a report or from the log. If every process restarts before the halt is logged, it has neither.

**What would fix it.** A worker's report of its files should say that a checkpoint is of a finished computation. `KeptCheckpoint` has no such field, and a worker that restarts does not open its segments.
