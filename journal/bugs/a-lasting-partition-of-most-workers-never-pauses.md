# A lasting partition of most workers never paused the job

**Harm:** time. **Status:** fixed. **Found by:** a tester who cut four of six machines off from their peers, but not from the coordinator.

**How it showed.** The job began a new attempt every 10 s, and never said `paused`. It once evicted a sound worker. It recovered, with the right answer, when more workers joined.

**Cause.** A member names only the first peer that it misses, so the complaints of such a partition all point at the same one or two workers. Once the outage had had its two retries, each verdict evicted those.
Their exclusions ran out before the next verdict, so there always seemed to be enough workers. The members do say that they hear nobody, but only until they give the attempt up, and the verdict comes later.

**Fix.** The leader remembers who heard nobody. If most members did in three attempts in a row, the job goes on without exactly those, or pauses and tries them again after three failure timeouts.

**Tests.** `a_lasting_partition_of_most_workers_pauses_the_job_and_costs_none_until_others_can_replace_them`, and on real processes `a_lasting_partition_of_most_machines_pauses_the_job_until_it_heals_and_costs_no_worker`.
