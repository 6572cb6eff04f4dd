# A file that SNAP calls undirected was followed one way

**Harm:** wrong answer. **Status:** fixed. **Found by:** a review of the manual's limits.

**How it showed.** `bfs` or `pagerank` on a file that begins `# Undirected graph` was done without `--undirected`, and followed each edge only as it was written.

**Cause.** The line was only a comment.

**Fix.** Such a file is refused without the option, as KONECT's `% sym` is. Programs whose answer it would not change, such as `wcc`, still read it.

**Test.** `a_graph_that_snap_calls_undirected_is_not_followed_one_way`.

**Cost.** None in time.
