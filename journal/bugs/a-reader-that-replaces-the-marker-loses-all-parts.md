# A reader that replaces `_SUCCESS` with a file of its own loses all parts

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A reader polled a bucket for `_SUCCESS`, deleted it, and wrote `_BUSY`. With 40 ms between the leader and the bucket, and no fault, 12 jobs of 12 failed and removed all of their parts. Under `eff07101` they failed too, but kept the parts.
On a disk, 10 jobs of 10 lost their parts if the leader was killed at the marker, and none without that.

**Cause.** `judge` in `crates/control/src/output/aftermath.rs` asks whether anything points to a reader only if a part is missing. With all parts in place it gives no verdict, so the reader's file counts as an intrusion before the marker, and such a failure removes the parts.

**Fix.** A stranger's file in an output without its marker is judged like a missing part: if anything points to a reader, no part is removed. If the bucket has reported the marker and all parts are as they were verified, the job is done, unless that file is a further part. The first fix let such a part pass.
A leader that only inherits the doubt fails the job and keeps its parts, [as for any reader that leaves no trace](reader-that-empties-a-bucket-at-the-marker.md).

**Test.** `a_reader_that_swaps_the_marker_for_its_own_file_keeps_the_parts_under_any_leader`, `a_job_is_done_if_a_reader_swaps_the_marker_for_its_own_file_before_a_bucket_has_confirmed_it`, and two cases in `audit/aimed/test_uploaded_parts.py`.

**Cost.** A job keeps its parts, where it used to remove them, if another program writes into its bucket's folder while its marker is in doubt.
