# A Spark frame gave the rows of an earlier or a later job

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** Two jobs wrote to the same `output=`, which was removed in between. The first job's frame then gave the second job's
rows, and if it had been cached, the second job's frame gave the first job's rows.

**Cause.** Spark reads lazily and finds cached plans by their paths, and every job gives its parts the same names.

**Fix.** `to_spark` reads a result with `output=` into a local checkpoint, between two checks of the files' versions. A temporary result has
a folder of its own, and is still read lazily. A filter on Spark's `_metadata` would not do, since that describes the listing and not the
file that is read.

**Test.** `test_two_jobs_with_one_output_each_give_their_own_rows`.

**Cost.** The executors hold such a result in memory or on disk, and its frame fails if one of them is lost.
