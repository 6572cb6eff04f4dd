# Workers that regained the right to read the input did not end a job's wait

**Harm:** hang. **Status:** fixed. **Found by:** a review of the checks that had been loosened.

**How it showed.** A job had its answer, but no process might look at its input. It stayed paused after the workers had regained that right, although it ends if they never lose it. A rewritten test had dropped this case.

**Cause.** The leader asked the workers for their view of the input once, and afterwards only repeated its own look.

**Fix.** While there is no verdict, it asks again every six failure timeouts, unless a worker is still looking.

**Test.** `members_that_regain_the_input_end_the_wait_of_a_coordinator_that_cannot_reach_it`, and the restored case of `a_job_that_has_its_answer_waits_while_its_leader_may_not_look_at_the_input`.

**Cost.** Up to three workers check the input again at that interval while the job waits.
