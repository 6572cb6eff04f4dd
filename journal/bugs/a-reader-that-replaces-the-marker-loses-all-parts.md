# A reader that replaces `_SUCCESS` with a file of its own loses all parts

**Harm:** lost data. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** A reader polled a bucket for `_SUCCESS`, deleted it, and wrote `_BUSY`. With 40 ms between the leader and the bucket, and no fault, 12 jobs of 12 failed and removed all of their parts. Under `eff07101` they failed too, but kept the parts.
On a disk, 10 jobs of 10 lost their parts if the leader was killed at the marker, and none without that.

**Cause.** `judge` in `crates/control/src/output/aftermath.rs` asks whether anything points to a reader only if a part is missing. With all parts in place it gives no verdict, so the reader's file counts as an intrusion before the marker, and such a failure removes the parts.

**Fix.** None yet.

**Test.** The two cases in `audit/aimed/test_uploaded_parts.py` in which a reader replaces the marker are expected to fail.

**Cost.** None.
