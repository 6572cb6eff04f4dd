# Rounding errors in the out-weights added up to more than 1e-9 over many lightly damped updates

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** On a star of 4,096 edges that weigh 0.99, 30,000 updates with a damping of 0.999999 left every rank off by
1.5e-9.

**Cause.** A vertex's out-weight was a plain sum, which was off by 1e-13. That error made or lost rank in every update.

**Fix.** The out-weight is a compensated sum.

**Test.** `no_rank_is_made_or_lost_by_an_error_in_an_out_weight`.

**Cost.** None.
