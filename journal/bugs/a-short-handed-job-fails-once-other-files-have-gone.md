# A job that other files had left short-handed failed once they had gone

**Harm:** broken promise. **Status:** fixed. **Found by:** a reproduction of [an earlier bug](faults-of-others-fail-a-job.md), in one of its runs.

**How it showed.** Another program took half of a scratch disk for two minutes, and two of four workers were evicted. When its files had gone, the job was tried on the other two alone. Their messages did not fit, and it failed.

**Cause.** An overflow in a short worker set counts against the job if the missing workers have overflowed too. A worker that other files had crowded out passed for one of those, although it had shown nothing about the job.

**Fix.** Such a worker's lack of room is no longer taken as certain, so the short worker set's overflow does not count. Once its exclusion has expired, it makes the worker set whole again.

**Test.** `a_job_that_other_files_have_left_short_handed_is_made_whole_once_those_have_gone`.
