# A job of one worker fails on that worker's refusals while the cluster's other workers are down

**Harm:** starting over. **Status:** fixed. **Found by:** reading the code.

**How it showed.** It was seen only in the test. A job asked for one worker, and has a checkpoint. Storage refuses that worker, while the only other machine is down for five minutes. The job fails after eight tries, although it could have gone on there.

The simulator's seed 1830001152 ends in the same way, but its cluster has only one worker. That is a limit which [the guarantees](../../docs/guarantees.md) state, and which the simulator's check does not know.

**Cause.** Only workers that are joined count as places to try. A job that has all the workers that it asked for takes its member for the cluster's only one, and waits only for as long as it has worked.

**Fix.** [One rule of blame](../blame.md) counts the workers that the cluster has had.

**Test.** `a_job_of_one_worker_that_is_refused_waits_for_another_machine_that_reboots`.

**Cost.** A job that has loaded waits until it is cancelled if the other machines never come.
