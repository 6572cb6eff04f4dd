# The path to a vertex that was reached was empty

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the reports.

**How it showed.** `shortest_path` between two connected binary ids gave `[]`, and so did `Result.path` for a vertex that `targets` had left
out. `path(3.5)` gave the path to 3.

**Cause.** `path` looked its argument up as it was, although options spell ids as text, and took every missing row for an unreached vertex.

**Fix.** The argument is read as an id of the result's type, or refused. A missing row means an unreached vertex only in a search that had a
limit and no targets.

**Test.** `test_a_path_is_empty_only_for_a_vertex_that_was_not_reached` and `test_the_end_of_a_path_may_be_spelt_as_its_source_is`.

**Cost.** `path` raises for an id that is no vertex, where it gave `[]`.
