# With a tight tolerance, the last update depended on the number of workers

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** With `--tolerance 1e-15`, jobs on 1, 2 and 3 workers stopped up to seven updates apart, and `verify` rejected
their outputs.

**Cause.** The sum of an update's changes carries rounding errors of about 1e-16, which depend on the order of the sums.

**Fix.** A tolerance between 0 and 1e-13 is refused, with the advice to give `--iterations`. Any tolerance can still happen to lie
within the noise of one sum. So if an output differs, `verify` also tries each update whose own sum was within 1e-14 of the
tolerance.

**Test.** `ranks_may_be_those_of_either_update_only_if_rounding_could_decide_between_them`, and a case in
`wrong_usage_exits_with_2_and_names_the_mistake`.

**Cost.** Tolerances below 1e-13 no longer run. After a close call, `verify` may compute its answer more than once.

The rarer case that remained was [fixed by exact sums](tolerance-within-the-noise-of-a-sum.md).
