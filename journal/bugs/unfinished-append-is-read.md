# An unfinished append of Spark's is read, because the write before it left `_SUCCESS`

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** Spark appended `day=2` to a folder with version 2 of Hadoop's committer, and one of its two tasks was still running. A job on `day=2` was done
with half of the edges. The same write into a new folder was refused.

**Cause.** `is_unfinished` in `crates/formats/src/listing/checks/commits.rs` believes any `_SUCCESS` beside `_temporary/0`, even one that is older than the parts.

**Fix.** A marker vouches only for parts that are not newer than it.

**Test.** `the_marker_of_an_earlier_write_does_not_vouch_for_an_append`.

**Cost.** A copy that has lost its files' times is refused until a leftover `_temporary` is removed.
