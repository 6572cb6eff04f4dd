# The weights in a Series of seeds become ids if its ids are 0, 1, 2 and so on

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of the connectors.

**How it showed.** On a path of four vertices, `seeds=pandas.Series(dict(graph.degree()))` gave vertex 0 a rank of 0.149, and the dictionary itself 0.167. The degrees 1 and 2 were the seeds.
Before `9897723f` such a Series was refused, unless it had a name.

**Cause.** pandas 3.1 makes a `RangeIndex` of the keys 0, 1, 2 and 3, and `_check_series_of_seeds` takes that for a sign that the values are ids.

**Fix.** A Series whose values repeat is refused, unless its name says that they are ids.
No fix is possible for distinct integers: pandas builds one and the same object from `{0: 3, 1: 1}` and from the list of ids `[3, 1]`.
Refusing both was tried, and turned away that ordinary list.

**Test.** Cases of `test_seeds_that_could_be_ids_or_weights_are_refused`. `test_distinct_whole_weights_of_the_first_ids_are_no_ids` is expected to fail.

**Cost.** A Series of ids that repeat needs `to_list()`, or a name that ends in `id`.
