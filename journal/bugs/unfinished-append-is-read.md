# An unfinished append of Spark's is read, because the write before it left `_SUCCESS`

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of the connectors.

**How it showed.** Spark appended `day=2` to a folder with version 2 of Hadoop's committer, and one of its two tasks was still running. A job on `day=2` was done
with half of the edges. The same write into a new folder was refused.

**Cause.** `is_unfinished` in `crates/formats/src/listing/checks/commits.rs` believes any `_SUCCESS` beside `_temporary/0`, even one that is older than the parts.

**Test.** `test_an_unfinished_append_of_sparks_is_refused`.
