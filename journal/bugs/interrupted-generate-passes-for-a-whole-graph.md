# What an interrupted `generate` had left was taken for a whole graph

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A job on a folder with 2 of its 16 files, or without one of its shares, was done without a word.

**Cause.** Nothing in the folder said how many files belong there.

**Fix.** The marker that `generate` creates first names them, and a listing refuses a folder that lacks one. Without `--share` the
marker is deleted after the last file.

**Test.** `a_graph_that_lacks_a_share_or_whose_writing_failed_is_refused_as_input`.

**Cost.** Listing reads one small file for each folder that was written in shares.
