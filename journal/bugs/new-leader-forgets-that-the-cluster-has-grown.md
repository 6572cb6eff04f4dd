# A new leader failed a queued job, since it did not know that the cluster had grown

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Found during the fixes. A cluster had grown from one worker to three, and a job for three was queued. The machine with the coordinator and one worker rebooted. The job failed, because the cluster had "never had more than 2".

**Cause.** The log had the cluster's size only as of the last start of a job.

**Fix.** A submission logs the size if that is more than the log has, and so does a queued job once no worker has arrived for half a second. Never failing an inherited job was rejected, since one that is really too large would then wait for ever.

**Test.** `a_new_leader_does_not_fail_a_queued_job_that_the_cluster_has_grown_enough_for` (machines).

**Cost.** The log has a new field and a new event. Older logs are still read, but an older release refuses a log that has either, which is usual from a cluster's first job on. Each wave of new workers costs one entry while a job is queued.
