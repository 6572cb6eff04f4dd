# Faults that were not the job's own failed it

**Harm:** broken promise. **Status:** fixed. **Found by:** the review that listed the known bugs.

**How it showed.** A job failed, and lost its checkpoints, after one crash on a cluster of one machine, after one panic or malformed line that bad memory may have caused, after a few minutes in which storage refused
its workers, and after 15 minutes without its input, without the right to publish its output, or [without room on its scratch disks](faults-of-others-fail-a-job.md).

**Cause.** Each of these waits had its own limit, and ended by failing the job.

**Fix.** `Blame::judge` asks whether the job can have caused the failure. If not, the job pauses and tries again, and yields its workers while other jobs lack some. Only a job whose workers exist for it alone gives up.
A job that gets no further takes workers back for another try only after as long as it has been stuck, so that the others get on. A crash must recur before it fails a job, and so must any fatal error of a job
that has a checkpoint and a minute of work. Workers that have run out of memory where they once fitted are tried again after 60 failure timeouts.

**Test.** `patience.rs` in the control crate's `machines`, and `a_job_whose_marker_is_refused_waits_and_after_a_quarter_of_an_hour_can_be_made_to_give_up`.

**Cost.** A hopeless job stays paused until it is cancelled. A long job whose program has a bug takes one more attempt to fail. A shorter one fails at once even if bad memory was the cause, since running it again costs little.
