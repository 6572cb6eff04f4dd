# A partial download of the AWS CLI, or a list of checksums, was read as edges

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. A folder had `f.csv.6eF5b5da`, which the AWS CLI was still writing, and the job took the rows that had arrived. With `--ids string`, each line of a `SHA256SUMS` became an edge from a hash to a file's name.

**Cause.** The check of a folder knew unfinished files only by fixed endings, and checksums only as `.md5` and `.sha256`.

**Fix.** An ending of eight hexadecimal digits marks a download if its letters are of both cases, or if it has a letter and follows a known ending such as `.csv`. Lists of checksums are known by the names of the common hashes, with or without `sum` or `sums`. An ending without a letter is taken for a date, so about one download in 550 is still missed, and one in seven if its name has no known ending.

**Test.** `a_file_that_is_a_copy_or_holds_no_edges_is_refused_among_edge_files` has the new names.

**Cost.** A whole file that is named like `links.csv.0a1b2c3d` must be renamed, or named alone.
