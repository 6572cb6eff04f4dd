# The test of a rollout on Kubernetes expected a rollback

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. `test_a_job_survives_a_rollout_and_every_pod_ends_within_its_grace` failed every time, because the job ended in its first attempt.

**Cause.** The test took a second attempt as proof that the rollout had met the job. That attempt came from a worker which got SIGTERM while the lead was changing hands, and such a worker [now stays](a-halt-sends-a-needed-leaver-away.md) until its partitions have moved.

**Fix.** The test asserts that the job has ended without the worker that was replaced before the coordinators, and without the first that was replaced after them.

**Test.** The same test.

**Cost.** None.
