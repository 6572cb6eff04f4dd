# Another program's part passes for a reader's file, and the job is done without a marker

**Harm:** a job is done although its folder has no `_SUCCESS`, and holds a stranger's part. **Status:** fixed. **Found by:** a tester of the store and the outputs.

**How it showed.** A bucket answered the marker's copy with 200 and then gave it up, as S3 may. Meanwhile another program put `part-99999.tsv` into the folder. The job was done, though `wait` exited with 1.
Before `743444ae` the job failed. Without the stranger's part, the marker is copied again.

**Cause.** `judge` in `crates/control/src/output/aftermath.rs` takes any stranger's file beside a reported marker for a reader's. Under a marker that stands, a file that is named like a part fails the job.

**Fix.** Only a file that would be harmless under a standing marker counts as a reader's.

**Test.** `test_p29_a_job_is_not_done_beside_another_programs_part` in `audit/aimed/test_uploaded_parts.py`.

**Cost.** None.
