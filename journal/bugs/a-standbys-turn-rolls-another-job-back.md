# A standby that took the lead for one job's sake could roll another job back

**Harm:** starting over. **Status:** fixed.

**How it showed.** Found during the fixes, by reading, and then shown in the state machines. The leader cannot reach one job's output, so a standby takes a turn. That standby cannot
reach a member of another job, which was running soundly, and takes the member for lost.

**Cause.** A standby knew nothing of which workers it could reach, since workers that have a leader connect to no other coordinator.

**Fix.** A leader that is stuck has its workers connect to every live standby. A standby takes its turn only once it hears every member of the other jobs that run,
or as many workers as follow the leader. If only the log holds the leader up, the standby bids regardless, since no job can then recover or end.

**Test.** `a_standby_takes_no_turn_for_one_job_while_it_would_lose_members_of_another` and `another_jobs_dead_members_keep_no_standby_from_its_turn`.

**Cost.** If no coordinator reaches both the stuck job's files and the other jobs' members, the stuck job waits, with its reason, until those jobs have ended.
While a leader is stuck, each worker has a connection to each standby.
