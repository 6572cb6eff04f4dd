# Weighted ranks were infinite, zero or far off if weights or initial values were very large or small

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** With weights of 1e300, all personalised ranks below about 1e-15 were wrong, and `verify` accepted them. Large
initial values with small weights made every rank infinite.

**Cause.** A vertex sends its rank divided by its out-weight, which can underflow or overflow although what an edge carries would
not. The reference divided in the same order.

**Fix.** A quotient that would be subnormal is sent multiplied by -2^1020, and each edge undoes that after it has applied its
weight. So the unit of the weights no longer matters. An initial value whose quotient overflows fails the job, as does one that
has lost digits before it is scaled up. The reference multiplies a rank by the weight's fraction of the out-weight.

**Test.** `ranks_do_not_depend_on_the_unit_of_the_weights`, `initial_values_of_any_unit_give_the_right_ranks_or_fail_the_job` and
`weighted_ranks_are_right_for_heavy_edges_and_for_very_many`.

**Cost.** Weighted PageRank takes a comparison and a multiplication more for each edge, and its reference a division.
