# A retry hid a failure from the alert

**Harm:** a broken promise. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** `lockstep_last_job_failure_timestamp_seconds` fell back to 0 as soon as the failed job was retried.

**Cause.** The time came from the listed jobs, and a retry replaced the failed job's record.

**Fix.** Retried jobs count among the older ones, and the time of the last failure outlasts the retention.

**Test.** `a_failure_is_counted_although_its_job_has_been_retried`.

**Cost.** None.
