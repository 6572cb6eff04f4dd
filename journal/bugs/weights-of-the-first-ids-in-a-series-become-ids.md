# The weights in a Series of seeds become ids if its ids are 0, 1, 2 and so on

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of the connectors.

**How it showed.** On a path of four vertices, `seeds=pandas.Series(dict(graph.degree()))` gave vertex 0 a rank of 0.149, and the dictionary itself 0.167. The degrees 1 and 2 were the seeds.
Before `9897723f` such a Series was refused, unless it had a name.

**Cause.** pandas 3.1 makes a `RangeIndex` of the keys 0, 1, 2 and 3, and `_check_series_of_seeds` takes that for a sign that the values are ids.

**Fix.** None yet. Only a refusal is safe for every such Series.

**Test.** `test_a_series_of_the_weights_of_ids_from_zero_is_read_so_or_refused`, which is expected to fail.

**Cost.** None.
