# A job that was done failed after a restore, if its output had changed or its disk had no extended attributes

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** The output lay on a disk like NFS 3, and the store was restored from a backup in which the job was queued. The job waited for its token and then failed, with `_SUCCESS` in its output. It also failed on any storage if a part had been changed since.

**Cause.** The receipt was an extended attribute and had no other home. And it counted only while it could vouch for every part.

**Fix.** On such a disk the receipt is a hidden file beside the output. A job whose own marker is there, and which has released its staging, is done in any case. If its parts have changed, `wait` says so, as it did before the restore.

**Test.** `a_job_whose_output_has_no_extended_attributes_is_still_done_after_a_restore` and `a_job_whose_log_has_lost_its_end_stays_done_but_does_not_vouch_for_a_part_that_is_gone_or_has_changed`.

**Cost.** That file stays beside each output on such a disk. A bucket that drops metadata, or a copy of the output without its attributes, still has no receipt.
