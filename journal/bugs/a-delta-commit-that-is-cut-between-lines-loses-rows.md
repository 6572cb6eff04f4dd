# A Delta commit that was cut between two lines lost rows in silence

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** A table of Spark's gave 105 of its 131 edges once a commit had lost its last two lines.

**Cause.** [The earlier fix](cut-table-metadata-loses-rows.md) refused only a commit without any bytes, although both common writers leave a count of the files.

**Fix.** A log on a disk is compared with the counts that `deltalake` puts first in a commit, and with the summary that Spark writes for a version. Added and removed files are counted apart, since a tester found that a file of the change feed could stand in for a lost removal. A log without either is [an incomplete input of which nothing has a record](incomplete-input-gives-a-done-job.md).

**Test.** `test_a_commit_that_is_cut_before_its_removals_is_refused`, `test_a_delta_commit_with_fewer_files_than_were_counted_is_refused` and `test_no_operation_of_deltalakes_leaves_a_commit_that_seems_cut`.

**Cost.** Python reads the commits that a log on a disk still has.
