# A job that cannot write its output holds up the whole queue

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A restore brought back a job that had finished, and that job waited for its token. It kept its workers, and the jobs behind it stayed queued until the check ended.
The same happens if the folder above a running job's output is deleted, or if the output's disk is full. A job with a higher priority and a sound output was still queued after four minutes.

**Cause.** `Job::step_attempt` ends an attempt for another job only while it loads or has stopped at a barrier. Past its last superstep it is left to finish, however long its members wait for storage.
A job that is held up after its commit yields its workers after a minute, but nothing does that before the commit.

**At first** it had no fix. Before the commit, the answer is only in the members' memory, so a job that yields must compute again from its last checkpoint. The manual also promises that a job which is writing is never paused.
A fix needs a rule for how long that work is worth keeping the workers, and a backoff, lest the job take them back at once.

**How it was closed.** The workers do have a last checkpoint, so the job [gives them up after a minute](../blocked-outputs.md#giving-up-the-workers), and later resumes from that.

**Test.** `blocked_outputs` in `control`'s tests, and `a_job_that_cannot_write_its_output_lets_the_next_run_and_resumes_from_its_last_checkpoint`.
