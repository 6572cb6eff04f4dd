# The test of a rollout on Kubernetes raced the end of its job

**Harm:** test. **Status:** fixed. **Found by:** a reading of the code.

**How it showed.** Found during the fixes. `test_a_job_survives_a_rollout_and_every_pod_ends_within_its_grace` fails if its job ends before the second worker is replaced, as it does with ten iterations in place of 3,000. It also gave the job a fixed time to end.

**Cause.** [The test](test-of-a-rollout-expects-a-rollback.md) took a fixed number of iterations to outlast the rollout.

**Fix.** The test doubles the iterations until a job is still computing after the whole rollout. Every job must give the right answer, and the last must end without any of the old workers, where it used to be two of them. The test waits for each job as long as it makes progress.

**Test.** The same test.

**Cost.** A machine that computes quickly makes more than one rollout.
