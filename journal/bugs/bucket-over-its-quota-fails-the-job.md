# A bucket that was over its quota failed the job

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. A proxy gave the replies with which MinIO and Ceph say that a bucket is over its quota. A job that could not save its graph failed four seconds later, and one that could not write its output failed after 95.
A single `409 OperationAborted` failed a job too, even after its commit, with the complaint that another program had written a part.

**Cause.** Those replies have the statuses 400 and 403, which count as refusals unless their code is known to pass. The same held for throttling by Amazon's key and token services. The library takes every 409 to mean that the object exists.

**Fix.** These codes are outages, as is `OperationAborted`. The error for a full bucket has the words of a full disk, so that no member is left out because the coordinator's small write still fits.

**Test.** `a_bucket_that_is_over_its_quota_or_throttles_is_an_outage`. The replies are imitated, and neither server was run.

**Cost.** A job whose bucket stays over its quota waits until there is room, or until it is cancelled.
