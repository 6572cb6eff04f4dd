# A new leader failed a queued job, since it did not know that the cluster had grown

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Found during the fixes. A cluster had grown from one worker to three, and a job for three was queued. The machine with the coordinator and one worker rebooted. The job failed, because the cluster had "never had more than 2".

**Cause.** The log had the cluster's size only as of the last start of a job.

**Fix.** A submission logs the size if that is more than the log has, and so does a queued job once no worker has arrived for half a second. Never failing an inherited job was rejected, since one that is really too large would then wait for ever.

That fix failed, as a tester of the fix found, if the cluster grew with no job queued and the job was submitted after the takeover. So beacons now have the size too, and a new leader takes it from those that its bid reads anyway.
Logging the growth of an idle cluster was rejected, since an upgrade would then [lock the older release out](new-job-locks-an-old-release-out-of-the-log.md) before any job was submitted.

**Test.** `a_new_leader_does_not_fail_a_queued_job_that_the_cluster_has_grown_enough_for` and `new_leaders_know_how_large_the_cluster_grew_while_it_had_no_job` (machines).

**Cost.** The log has a new field and a new event. Older logs are still read, but an older release refuses a log that has either, which is usual from a cluster's first job on. Each wave of new workers costs one entry while a job is queued.
The beacon has a new field, which older releases pass over, and so the protocol has a new version. A worker that joins after the leader's last beacon and dies with that leader is not counted.
