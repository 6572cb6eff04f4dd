# `--header` dropped the first edge below a header that starts with `#`

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** With `--header`, a SNAP file that began with `# FromNodeId ToNodeId` and `0 1` lost that edge.

**Cause.** Comments were passed over before the option was applied, so it took the first edge for a second header.

**Fix.** A comment with the wanted names is the header. Below any other comment, a line that could be an edge is
refused.

**Test.** `the_header_option_never_drops_the_edge_below_a_comment`

**Cost.** A header below a comment that could be an edge needs its names in `--columns`.
