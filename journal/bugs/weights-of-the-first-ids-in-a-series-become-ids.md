# The weights in a Series of seeds became ids if its ids were 0, 1, 2 and so on

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of the connectors.

**How it showed.** On a path of four vertices, `seeds=pandas.Series(dict(graph.degree()))` gave vertex 0 a rank of 0.149, and the dictionary itself 0.167. The degrees 1 and 2 were the seeds.
Before `9897723f` such a Series was refused, unless it had a name.

**Cause.** pandas 3.1 makes a `RangeIndex` of the keys 0, 1, 2 and 3, and `_check_series_of_seeds` takes that for a sign that the values are ids.

**Fix.** A Series of integers is refused if it has no name or that of an amount, or if its values repeat and its name is not that of ids.
Distinct weights under another name, such as `likes`, still become ids, since pandas builds one and the same object from `{0: 3, 1: 1}` and from a frame's column `[3, 1]`.
Commit `e0e9e337` judged by the name's last word alone. A tester found that it refused `frame["account"]` and took `visits_per_page` for ids, so that is undone.

No rule about the data can do better. `Series({0: 3, 1: 1}, name="likes")` and `DataFrame({"likes": [3, 1]})["likes"]` pickle to the same bytes, so whatever reads or refuses one does so to the other.
Nor does the graph decide: where its ids are 0, 1, 2 and so on, both the index and the values are vertices. What is left is to refuse every frame's column of integers whose name is not known for an id's, and such a column is the ordinary way to give seeds.

**Test.** Cases of `test_seeds_that_could_be_ids_or_weights_are_refused`. `test_distinct_weights_in_a_named_series_are_no_ids` is expected to fail.

**Cost.** Ids that repeat under a name such as `account` need `to_list()`.
