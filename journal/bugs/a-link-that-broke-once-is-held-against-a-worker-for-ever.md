# A link that broke once kept a job from the only workers that it could run on

**Harm:** hang. **Status:** fixed. **Found by:** the simulator, in seed 6189.

**How it showed.** Two of five workers were cut off, and the job needed three. In its first attempt, a link between two sound workers was also silent for a moment.
The job evicted three workers, paused, took them back, and evicted the same three again, in every attempt.

**Cause.** Broken links were remembered until the job advanced, and each verdict had to explain them all. The link that had healed thus cost a worker for ever.

**Fix.** Once a job has had to take an evicted worker back, the links between its members are judged afresh.

**Test.** `a_link_that_broke_once_does_not_keep_a_job_from_the_only_workers_that_it_can_run_on`, and the simulator's fixed seeds.

**Cost.** Such a job may need another attempt to find a broken link that it had known of.
