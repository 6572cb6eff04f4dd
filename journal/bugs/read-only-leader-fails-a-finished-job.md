# A job failed after its last superstep if only the leader's mount of its output turned read-only

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. All workers had staged their parts, and the leader could not stage the marker beside them.
So it failed if the leader alone might not list the staging folder, or look at the input for the last time.

**Cause.** A refusal was borne only after the commit.

**Fix.** It is borne for 15 minutes before the commit too, and shown as the job's reason. So is a refused look at the input.
Meanwhile a standby can take over. The first fix took that for an outage, and so waited for ever if no coordinator had the right.

**Test.** `a_job_that_has_its_answer_outlasts_a_coordinator_that_may_not_write_or_read_beside_the_output`,
`a_job_that_has_its_answer_waits_while_its_leader_may_not_look_at_the_input` and
`a_job_whose_input_no_coordinator_may_look_at_any_more_waits_until_one_may`.

**Cost.** A job whose output or input is refused for good at that point fails 15 minutes later, unless it is cancelled.
