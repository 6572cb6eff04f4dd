# An empty partition of a PySpark frame is called missing

**Harm:** a false warning. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** A filtered PySpark frame gave the right answer, with a warning that Lockstep's own temporary folder "has no part number 1".

**Cause.** Spark writes no file for an empty partition, and the listing cannot tell such a gap from [a part that was lost](incomplete-input-gives-a-done-job.md). It is not told that the client has just seen the folder written whole.

**Fix.** The client gives its own folder as `FOLDER/*`, and the parts of a glob are not counted.

**Test.** `test_a_frame_with_an_empty_partition_gives_no_warning`.

**Cost.** None.
