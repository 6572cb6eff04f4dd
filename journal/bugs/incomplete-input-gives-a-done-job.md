# An incomplete input gives a finished job

**Harm:** wrong answer. **Status:** open. **Found by:** a review of the documented limits.

**How it showed.** A plain file that was cut short, a folder that lacked a part, or a partial download gave the answer for part of the graph.

**Cause.** Text has no length, and Spark's `_SUCCESS` names no parts.

**Fix.** A download such as `b.csv.40917352` is refused, unless its digits could be a date or a count. The job reports a last line without its end, a gap among numbered parts, and any other ending like a download's. It cannot refuse for these: editors leave out the last newline, and Spark skips the numbers of empty partitions. No whole fix is possible, since a list that is cut between two lines is byte for byte the file of a smaller graph.

**Test.** `a_sign_that_a_sound_input_can_have_too_is_reported`. `text_that_is_cut_between_two_lines_is_noticed` is expected to fail.

**Cost.** Listing reads the last byte of up to 1,000 plain files on disk, or of one in a bucket.
