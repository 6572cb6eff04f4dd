# Routes within a limit of -0.0 lost their rows

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the load.

**How it showed.** With `--max-distance=-0.0`, which is what `-math.log(1.0)` gives, `--pairs` and `--each-source` followed no edge of weight 0.

**Cause.** The queue of the searches on a copied graph orders by bits, and so puts -0.0 before 0.0.

**Fix.** The limit loses its sign where it is parsed, which serves every search.

**Test.** `a_limit_of_minus_zero_is_one_of_zero`.

**Cost.** None.
