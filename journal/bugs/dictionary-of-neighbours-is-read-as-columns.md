# A dictionary of neighbours with numbered keys was read as columns

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. A dictionary of neighbours that had been through JSON had the keys `"0"`, `"1"` and `"2"`, and lists of one length. They were read as the sources, the targets and the weights.

**Cause.** A dictionary was taken for neighbours only if a key was no string. Names that only count are read by position.

**Fix.** Without `columns`, a dictionary is refused if all of its keys are digits, or if all end in one and a key is also in a list.

**Test.** `test_what_could_mean_another_graph_is_refused_with_advice` has three such dictionaries.

**Cost.** A dictionary of columns that are named `"0"` and `"1"` needs `columns=`.
