# A hidden key such as `_logs//a` failed the listing of an input folder in a bucket

**Harm:** broken promise. **Status:** fixed. **Found by:** the review that listed the known bugs.

**How it showed.** The job was refused for a file that it would not have read.

**Cause.** Only the listing for a glob passed over keys that the library cannot name.

**Fix.** A folder is listed in the same way. A key that would be read is refused by its name.

**Test.** `crates/formats/tests/bucket_markers.rs` has such a key in a folder that it reads.

**Cost.** None.
