# An input that was replaced with the same size and time gave the answer for a mixture of two graphs

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs, starting from a limit that the documents admitted.

**How it showed.** A file was replaced while the job computed, and then a worker was lost. Its partitions were built from the new
file, the survivors kept theirs, and the job was done. A replacement during the first load mixed the graphs too.

**Cause.** A local file's version is its size and modification time, and nothing recorded what a split had held.

**Fix.** Every read of a split hashes its edges, weights, vertices and string ids. A member that reads a split again must get its
first hash. The sum over all splits is kept in the survey, which every rebuild checks, and in each checkpoint, for when no survey
is left. After the first load, each member reads again those splits whose file has a new inode or change time. Those two are only
a hint, so a file that is linked, or replaced by an equal one, fails nothing. A job that reads nothing after such a replacement
gives the answer for the version that it read.

**Test.** `initial_values_that_are_replaced_in_disguise_while_they_are_read_fail_the_job`, since `--initial` is checked likewise;
`a_rebuild_from_other_edges_fails_the_job_although_the_size_and_time_are_the_same` and
`a_file_that_is_replaced_in_disguise_while_loading_fails_the_job_unless_it_is_equal`. A member that has missed an attempt may hold an earlier
reading than the others, which `a_member_whose_partitions_are_from_another_reading_of_the_input_fails_the_job` covers.

**Cost.** Loading hashes 16 or 24 bytes an edge, and a rebuild takes one more round. The saved survey and a checkpoint's header
grow by 8 bytes. Prepared graphs keep their format.
