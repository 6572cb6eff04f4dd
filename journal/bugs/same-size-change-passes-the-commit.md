# A file of a prepared graph, or a part in a bucket, could be changed before `_SUCCESS` if it kept its size

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A prepared graph was then done, and failed the first job that read it. In a bucket, a part that
was replaced after the commit, staged or published, got `_SUCCESS`.

**Cause.** The files of a prepared graph had no seal. After the commit, seals were checked only on a disk.

**Fix.** Those files are sealed like parts. Before the marker, each object in a bucket is checked to be a copy of its source still, and that
source against its seal.

**Test.** `a_file_of_a_prepared_graph_that_is_cut_short_or_altered_is_written_again`,
`a_published_part_that_another_program_replaces_with_one_of_its_size_gets_no_marker` and
`an_output_that_loses_a_part_after_the_commit_is_written_again_from_the_last_checkpoint`.

**Cost.** A prepared graph on a disk is read back once. In a bucket, publishing takes one more listing, and two more small reads for each
part.
