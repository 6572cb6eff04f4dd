# `--undirected` doubled the edges of a prepared symmetric matrix

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A job with `--undirected` gave other ranks on the prepared graph than on the Matrix Market file.

**Cause.** `prepare` stored both directions of each entry, and did not record that they were mirror images.

**Fix.** The manifest records it, also when a prepared graph is prepared again. A job that adds `--undirected` is
refused, with the advice to give that option to `prepare`.

**Test.** `the_mirrored_entries_of_a_prepared_matrix_are_not_doubled_again`

**Cost.** The format of prepared graphs rises from 4 to 5, so they must be prepared again.
