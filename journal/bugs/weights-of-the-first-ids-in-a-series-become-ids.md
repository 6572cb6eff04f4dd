# The weights in a Series of seeds became ids if its ids were 0, 1, 2 and so on

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** On a path of four vertices, `seeds=pandas.Series(dict(graph.degree()))` gave vertex 0 a rank of 0.149, and the dictionary itself 0.167. The degrees 1 and 2 were the seeds.
Before `9897723f` such a Series was refused, unless it had a name.

**Cause.** pandas 3.1 makes a `RangeIndex` of the keys 0, 1, 2 and 3, and `_check_series_of_seeds` takes that for a sign that the values are ids.

**Fix.** A Series of integers is refused unless its name says that they are ids, since pandas builds one and the same object from `{0: 3, 1: 1}` and from the list of ids `[3, 1]`. The engine judges the name by its last word.
Two earlier rules still guessed. One took distinct values under any name for ids, such as `clicks`, and the other any name that ends in the letters `id`, such as `paid`.

**Test.** Cases of `test_seeds_that_could_be_ids_or_weights_are_refused`.

**Cost.** A Series of ids under another name, such as `account`, needs `to_list()`.
