# A part that was deleted just before the marker passed for taken by a reader

**Harm:** a done job with half of its rows. **Status:** fixed. **Found by:** a developer, as the price of the fix for quick readers.

**How it showed.** A part was deleted between the last listing and the creation of `_SUCCESS`. The job was done, and only `wait` reported the loss.

**Cause.** Every missing part whose staged file remained counted as taken.

**Fix.** That now needs [evidence](../output-settlement.md#changes-under-the-marker). A disk orders the two changes to within a tick of its clock.

**Test.** `a_part_that_is_deleted_just_before_the_marker_does_not_pass_for_taken`.

**Cost.** A job fails if a reader takes a part out of a bucket's folder before the leader has listed it with its marker.
