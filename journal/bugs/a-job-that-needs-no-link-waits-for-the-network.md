# A job that needed no link waited for the network for ever

**Harm:** hang. **Status:** fixed. **Found by:** the simulator, in one of 5,000 fresh seeds.

**How it showed.** All links between three workers were cut for good. The job had `--min-workers 1`, but paused and tried all three again, without end.

**Cause.** When most members hear nobody, the leader takes that for an outage. It blamed the links' ends only if other workers could replace them.

**Fix.** After the pause it also does so if the job can run on its first member's machine.

**Test.** `a_job_that_can_run_on_one_machine_does_not_wait_for_the_network_for_ever`.

**Cost.** Such a job shrinks in an outage that outlasts three attempts and the pause.
