# A short remount of the input's disk can fail a job that lists its input or reads a prepared graph

**Harm:** starting over. **Status:** open. **Found by:** the author of [the fix for rapid remounts](rapid-remounts-fail-a-loading-job.md).

**How it showed.** These were seen only in the tests. A job that has not started fails if its listing falls into a remount that is over before the coordinator looks at the mounts again. If the store is a folder, that must happen twice in a row.
A worker that misses a file of a prepared graph complains at once, and a job is excused only once for an outage that the coordinator has not seen.

**Cause.** A listing that finds no files is repeated only if the store may share the input's mount, and only once. Only the reader of edge files looks again for a missing file.

**Fix.** None has been tried. The listing could be repeated whenever the table of mounts has changed meanwhile, and the reader of prepared graphs could look again as the other does.

**Test.** `a_remount_during_the_first_listing_fails_no_job_whose_store_is_a_bucket` and
`a_prepared_graph_that_vanishes_is_looked_for_again_as_an_edge_file_is` are expected to fail.

**Cost.** None.
