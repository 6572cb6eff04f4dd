# Row numbers became the weights or the ids of seeds

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** A filtered frame of seeds was weighed by its row labels. A Series of integers was read as ids or as weights, depending on
whether its index counted from 0. `numpy.where` with two seeds gave one id and a weight.

**Cause.** An index without a name became a column like any other, and the choice between two readings went by the index's values.

**Fix.** Such an index is offered only where no column is named as the id. A shape that could be either ids or weights is refused.
That turns away `Series([1, 2])` too.
pandas 3 builds the very same object from `{0: 1, 1: 2}`, so no rule can tell those two apart.

**Test.** `test_an_index_of_seeds_holds_their_ids_or_nothing`, `test_seeds_that_could_be_ids_or_weights_are_refused`, and
`test_containers.py`.

**Cost.** Some Series of integers need `to_list()` or `to_dict()`.
