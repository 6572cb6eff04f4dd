# A file that was named as an unfinished copy or download was read as data

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A folder held `a.csv` and `b.csv.part`, which ended in the middle of an id. The job ended with exit 0, without the rest of
`b.csv` and with a vertex that does not exist.

**Cause.** Endings such as `._COPYING_` and `.crdownload` were noticed only beside the finished file, as a sign of the same rows twice, and `.part` not at all.

**Fix.** A folder or glob with such a file is refused, whatever else it holds. `.part` counts only after the ending of a table, since Dask names its finished files `0.part`.

**Test.** `a_file_that_is_a_copy_or_holds_no_edges_is_refused_among_edge_files` has five more names to refuse, and Dask's to read.

**Cost.** None.
