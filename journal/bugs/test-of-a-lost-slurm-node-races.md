# The test of a lost Slurm node sometimes ended the watcher too

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. `test_the_loss_of_the_node_that_runs_the_script_requeues_the_batch_job` failed in one of six runs on a busy host. Slurm's log showed that two steps on sound nodes had ended with the node, and nothing requeued the batch job. The test after it once waited in vain for its second batch job, and kept no log.

**Cause.** The test stopped the node's processes and then killed them one by one. When a process group loses its last tie to its session, the kernel wakes its stopped members, and an `srun` that wakes cancels its step. No power cut does that. The cause of the other failure is not proven. The stopped node misses Slurm's calls, and Slurm may then give it no work until its next ping, which is up to 100 s away.

**Fix.** The test kills each group at once, and has a Slurm of its own. A wait for a batch job prints the queue and the job's log even if it fails. The assertions are unchanged.

**Test.** The same tests.

**Cost.** None.
