# An incomplete input gives a finished job

**Harm:** wrong answer. **Status:** fixed where a sign is sure, and otherwise [a documented limit](../../docs/input.md#what-lockstep-cannot-notice). **Found by:** a review of the documented limits.

**How it showed.** A plain file that was cut short, a folder that lacked a part, or a partial download gave the answer for part of the graph.

**Cause.** Text has no length, and Spark's `_SUCCESS` names no parts.

**Fix.** A folder is refused wherever a sign is sure:

- a gap among the parts of Dask with PyArrow or of an RDD, which write a file even for an empty partition;
- a part of Spark's that its `.crc` or a committer's `_SUCCESS` names, and that is missing beside others of the same write;
- a file that is a true prefix of what its `.crc` covers;
- a job's own output whose parts are not those of its receipt;
- a download such as `b.csv.40917352`, unless its digits could be a date or a count.

A last line without its end, and a gap among a DataFrame's parts, are only warned of, in Python too. Editors leave out the last newline, and Spark skips the numbers of empty partitions.
No fix is possible for the rest, since a list that is cut between two lines is byte for byte the file of a smaller graph.

**Test.** The tests in `crates/formats/tests/formats/parts.rs`, `test_an_output_that_has_lost_a_part_is_no_input`, `a_sign_that_a_sound_input_can_have_too_is_reported` and `a_valid_list_of_edges_is_read_whatever_its_writer_meant`.

**Cost.** Listing reads the last byte of up to 1,000 plain files on disk, or of one in a bucket. A folder from which parts were removed on purpose needs a glob.
