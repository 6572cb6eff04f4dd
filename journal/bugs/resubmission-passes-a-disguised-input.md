# Submitting a done job again succeeded if its input had been replaced with the same sizes and times

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. Files from a reproducible archive all have one time. When they were replaced by others of the same size,
`submit` exited with 0, so the old output passed for the answer to the new input.

**Cause.** The fingerprint of the input covered a local file's size and modification time alone.

**Fix.** It also covers the content of the local files, if they are at most 256 with at most 16 MiB in all. A client cannot wait for more to
be read, so for a larger input it covers their change times, which no program can set.

**Test.** `submitting_again_fails_for_other_edges_of_the_same_size_and_time`.

**Cost.** Listing reads up to 16 MiB more. A large local input that has been copied, linked or given other permissions since a job was done
counts as changed when that job is submitted again.
