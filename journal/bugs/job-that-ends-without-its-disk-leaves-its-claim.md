# A job that ended while the leader lacked the output's disk left its claim, staging and token

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** A job was cancelled during an outage of ten seconds. Its files were still there long after the disk had come back.

**Cause.** The release took a missing token for an earlier release. A release that timed out or was refused was forgotten too, and a bare mount point passed for a withdrawn output.

**Fix.** Such a job is logged as [unsettled](../output-settlement.md), and every leader tries again until it expires.

**Test.** `what_a_job_could_not_remove_at_its_end_goes_once_its_disk_is_back_under_any_leader` and `a_bare_mount_point_does_not_pass_for_the_empty_output_of_a_cancelled_job`.

**Cost.** One more entry in the log for such a job.
