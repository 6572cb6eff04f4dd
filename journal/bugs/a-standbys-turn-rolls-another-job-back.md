# A standby that took the lead for one job's sake could roll another job back

**Harm:** starting over. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading, and then shown in the state machines. The leader cannot reach one job's output, so a standby takes a turn. That standby cannot
reach a member of another job, which was running soundly, and takes the member for lost.

**Cause.** A standby knew nothing of which workers it could reach, since workers that have a leader connect to no other coordinator.

**Fix.** A leader that is stuck has its workers connect to every live standby. Its beacon says whether another job is getting on, and a standby then takes
its turn only if it reaches as many workers as follow the leader. If the log holds the leader up, the standby bids regardless, since no job can then recover or end.
A first fix had the standby look for the other jobs' members in the log. That could wait for ever, for a job that was stuck too.

**Test.** `a_standby_takes_no_turn_for_one_job_while_it_would_lose_members_of_another` and `another_jobs_dead_members_keep_no_standby_from_its_turn`.

**Cost.** If no coordinator reaches both the stuck job's files and all the workers, the stuck job waits, with its reason, until no other job runs. The beacon has one more field.
While a leader is stuck, each worker has a connection to each standby.
