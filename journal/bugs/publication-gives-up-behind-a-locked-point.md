# A publication fails after 15 minutes behind a locked bare mount point that has folders in it

**Harm:** starting over. **Status:** fixed. **Found by:** the author of [the fix for locked points](locked-mount-point-fails-the-job.md).

**How it showed.** It was seen only in the test. A committed job's output disk is unmounted for over 15 minutes. The cluster's user may not enter the bare point, which has a folder in it. The job fails, although it would wait behind any other bare point.

**Cause.** A publication tells a locked point from a real refusal only by the point's count of links. It does not have the identity that the log has for the disk.

**Fix.** A call that does not find [the job's token](../output-token.md) is an outage, whatever the error.

**Test.** `a_job_outlasts_an_unmounted_disk_whose_bare_point_may_not_be_entered` (machines), and `an_anchored_store_that_cannot_be_reached_is_an_outage_and_one_that_cannot_be_written_is_refused`.

**Cost.** None.
