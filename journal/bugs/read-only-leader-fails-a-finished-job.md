# A job failed after its last superstep if only the leader's mount of its output turned read-only

**Harm:** starting over. **Status:** fixed.

**How it showed.** Found during the fixes. All workers had staged their parts, and the leader could not stage the marker beside them.

**Cause.** A refusal was borne only after the commit.

**Fix.** It is borne for 15 minutes before the commit too, and shown as the job's reason.

**Test.** `a_job_that_has_its_answer_outlasts_a_coordinator_that_may_not_write_beside_the_output`.

**Cost.** A job whose output is refused for good at that point fails 15 minutes later, unless it is cancelled.
