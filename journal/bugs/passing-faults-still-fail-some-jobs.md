# Some faults that are not the job's own still fail it

**Harm:** broken promise. **Status:** open. **Found by:** the review that listed the known bugs.

**How it showed.** A job fails, and loses its checkpoints, after one crash on a cluster of one machine, after a few minutes in which storage refuses the only worker,
and after 15 minutes without its input or [without room on its scratch disks](faults-of-others-fail-a-job.md).

**Cause.** `blame.rs` and `input_faults.rs` cannot tell these from a fault of the job, and end the wait by failing it.

**Fix.** None yet. Such a job should pause, yield its workers and keep its checkpoints, and only `lockstep run` should give up. The documents promise these failures today.

**Test.** The four tests in the control crate's `known_issues.rs` that expect "a passing fault has failed the job".

**Cost.** With that fix, a hopeless job would stay paused until it is cancelled.
