# A file from `bgzip` that was cut between two blocks was read as a smaller graph

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The job was done, with half a line as its last edge.

**Cause.** The end of any gzip member was accepted as the file's end.

**Fix.** A file that starts with such a block must end with the empty one that `bgzip` writes last.

**Test.** `a_file_from_bgzip_that_ends_between_two_blocks_is_refused`

**Cost.** Such a file takes one more small read.
