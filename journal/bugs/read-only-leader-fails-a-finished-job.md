# A job failed after its last superstep if only the leader's mount of its output turned read-only

**Harm:** starting over. **Status:** fixed.

**How it showed.** Found during the fixes. All workers had staged their parts, and the leader could not stage the marker beside them.
So it failed if the leader alone might not list the staging folder, or look at the input for the last time.

**Cause.** A refusal was borne only after the commit.

**Fix.** It is borne for 15 minutes before the commit too, and shown as the job's reason. A refused look at the input
is waited out like an outage. Meanwhile a standby can take over.

**Test.** `a_job_that_has_its_answer_outlasts_a_coordinator_that_may_not_write_or_read_beside_the_output` and
`a_job_that_has_its_answer_waits_while_its_leader_may_not_look_at_the_input`.

**Cost.** A job whose output is refused for good at that point fails 15 minutes later, unless it is cancelled. One whose input
no coordinator may look at any more waits, and says so.
