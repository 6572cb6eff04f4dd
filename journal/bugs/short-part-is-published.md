# A staged part that was cut short was published, and the job was done with rows missing

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs, starting from a limit that the documents admitted.

**How it showed.** A part lost its end while it waited in the staging folder. The job published it with `_SUCCESS`, and `wait` exited with
0.

**Cause.** Members reported only the names of their parts, so the coordinator had nothing to compare its listings with. Nor did it check
that the parts held every partition.

**Fix.** Members report each part's size, and their partitions and rows. The coordinator commits only if every partition is there once, the
rows add up to the vertices, and a listing of the staging shows each part at its size. Otherwise the next attempt writes the parts again,
and a worker that loses a second part is evicted. The commit holds the sizes, which are compared again in the output before `_SUCCESS`. The
same holds for `prepare`. The simulator now loses and cuts staged parts. Damage that keeps the size
was [another bug](altered-part-is-published.md).

**Test.** `a_staged_part_that_is_cut_short_or_deleted_with_its_folder_is_written_again`,
`a_file_of_a_prepared_graph_that_is_cut_short_or_altered_is_written_again`, `a_part_that_is_missing_or_short_before_the_commit_is_written_again`,
`a_worker_whose_parts_keep_getting_lost_is_left_out`,
`parts_that_do_not_hold_every_partition_once_and_a_row_for_every_vertex_are_never_committed` and
`a_part_that_is_cut_short_after_the_commit_leaves_no_marker`.

**Cost.** One more listing before the commit. The log's format is now 2, so an older store is refused, and the members' reports have
changed.
