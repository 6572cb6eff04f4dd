# The audit passed promises that it had not tested, and crashed on a job without a report

**Harm:** test. **Status:** fixed. **Found by:** a run on seven machines, and a review of the checker.

**How it showed.** One record got no verdict, because a job in it had rollbacks and no time of submission. A job whose history was never recorded passed every check of its rollbacks.
The sample record passed all 60 checks, although it has no case of 15 of them.

**Cause.** A check gave only evidence against its promise, so silence counted as a pass. An error in one check ended the checker.

**Fix.** Each check also yields its cases, and the checker counts the jobs or clusters that had one, or prints `NOT TESTED`. A missing history, a missing time of submission and any other lack that stops a check count against that job alone.

**Test.** `the_audits_checker_rejects_a_doctored_record_for_every_promise`, with the forgeries `record_no_history` and `lose_the_time_of_submission`.

**Cost.** None. A promise that is not tested does not change the exit code, since no theme deals every fault.
