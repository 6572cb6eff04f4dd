# One missing weight makes `min_weight` drop edges of exactly that weight

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** With `min_weight=0.95`, `wcc` joins the ends of `(1, 2, numpy.float32(0.95))`. It leaves them apart once the list of tuples, or the NetworkX graph, has another edge without a weight.

**Cause.** `_with_plain_floats` keeps 32 bits only if every item has that type. A `None`, or the 1 that stands for a missing attribute, makes it widen them all.

**Fix.** Weights keep their 32 bits unless another weight of the list needs more.

**Test.** `test_a_weight_of_32_bits_is_not_less_than_itself_beside_a_missing_weight`.

**Cost.** None.
