# A `chown` fails a recovery that reads a small table again

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the fixes to input.

**How it showed.** A job on 9,000 files got a `chown -R` that changed nothing, and lost a worker before its first checkpoint. It failed, since its initial values had "been touched". No release had this.

**Cause.** The graph had used up the bytes that a listing hashes, so the table was left to its change times.

**Fix.** Seeds, targets and initial values have an allowance of their own.

**Test.** `a_table_is_hashed_whole_beside_a_graph_that_is_too_large_for_that`.

**Cost.** A submission reads up to 1 GiB more. Tables beyond that, or beyond 8,192 files, still bear [the cost of change times](large-file-rewritten-in-disguise-is-read.md).
