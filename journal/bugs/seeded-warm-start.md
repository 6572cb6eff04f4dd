# A warm start with seeds gave new vertices no rank

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the engine.

**How it showed.** `pagerank --personalise` with an `--initial` that lacked a tenth of the vertices gave ranks far from the definition. `verify`
accepted them.

**Cause.** The program and the reference both started such a vertex at its preference. The manual starts it at `1/N`.

**Fix.** Both follow the manual.

**Test.** `a_vertex_without_an_initial_value_starts_at_an_even_share_whatever_its_preference` and
`a_warm_start_gives_a_new_vertex_an_even_share_even_if_it_is_no_seed`.

**Cost.** None.
