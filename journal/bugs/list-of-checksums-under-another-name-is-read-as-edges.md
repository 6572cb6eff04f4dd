# A list of checksums named `SHASUMS256.txt` or `manifest-sha256.txt` was read as edges

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. With `--ids string`, each line of such a file in the input's folder became an edge from a hash to a file's name.

**Cause.** [The first fix](partial-download-and-checksums-are-read-as-edges.md) knew such a list only by a few names.

**Fix.** A file whose first line is as `sha256sum` and its like write it is refused under any name. The check of a folder also knows the names that Node.js, BagIt and GoReleaser use, and signed lists.

**Test.** `a_list_of_checksums_is_refused_whatever_its_name`, and `a_file_that_is_a_copy_or_holds_no_edges_is_refused_among_edge_files` has the new names.

**Cost.** Edges from a hash to a name cannot have two spaces between their ids. A tab, a comma or one space will do.
