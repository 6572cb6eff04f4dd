# `doctor` cannot check the workers of a paused job

**Harm:** broken promise. **Status:** open.

**How it showed.** The guide advised `doctor` for a job that is paused because workers cannot reach each other. Its checkup stays queued until its
time limit.

**Cause.** A checkup is a job, a worker runs one job at a time, and a paused job keeps its workers.

**Fix.** None was built. Making the paused job yield would throw away the state that its members hold in memory, which a diagnosis must not do. What
is left to try is a second executor on each worker for checkups. The guide no longer gives that advice: the paused job's own reason names the workers
that cannot reach each other.

**Test.** `a_checkup_can_try_the_workers_of_a_paused_job` is expected to fail.

**Cost.** None.
