# A restored job was done again although a part had been overwritten

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. A block of a finished part was overwritten with zeros, and `wait` exited with 1. After a restore of the store to a time before the job's end, it exited with 0.

**Cause.** The receipt had only the parts' names and sizes, and the job's new fingerprint was taken from whatever was there.

**Fix.** The receipt also has a hash of the parts' origins and one of their checksums. If the origins differ, the parts are read and their checksums decide, so an output that was copied back from a backup still counts. Parts that were uploaded to S3 have no checksum, and must have their origins. A receipt of an earlier release still goes by sizes.

**Test.** `a_job_whose_log_has_lost_its_end_is_not_done_by_a_part_that_has_changed_but_kept_its_size`. `a_job_is_done_again_by_an_output_that_has_been_copied_back` guards against too strict a check.

**Cost.** The receipt has two more fields, which earlier releases ignore. Recognising a job takes a request for each part, and a read of the whole output if the origins differ.

**The tests today.** `a_job_whose_log_has_lost_its_end_is_not_done_by_a_part_that_has_changed_but_kept_its_size` has become `a_job_whose_log_has_lost_its_end_stays_done_but_does_not_vouch_for_a_part_that_is_gone_or_has_changed`.
