# Prepared binary ids came back as hexadecimal text

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of other tools' files.

**How it showed.** A job on such a graph was told to pass `--ids string`, and its output then joined with no row of the input.

**Cause.** The graph recorded only that it has strings.

**Fix.** The manifest has a further piece with the kind of ids, and any other kind is refused. Earlier releases pass over that piece.

**Test.** `test_a_prepared_graph_keeps_its_kind_of_ids_and_its_type_of_weights`.

**Cost.** A graph of an earlier release still takes either kind, and the advice names both.
