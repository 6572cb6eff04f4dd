# `verify` rejected right weighted ranks if a vertex had millions of out-edges

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** On a star of two million edges that weigh 0.7, the reference was off by more than 1e-9, and the job by 1e-11.

**Cause.** The reference added up out-weights with a plain running sum, whose error entered every update.

**Fix.** It uses a compensated sum for each vertex.

**Test.** `weighted_ranks_are_right_for_heavy_edges_and_for_very_many`.

**Cost.** None.
