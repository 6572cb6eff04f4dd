# A dictionary of neighbours was read as columns if they were in arrays

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. `{"v1": numpy.array(["v2"]), "v2": numpy.array(["v3"])}` became the one edge from `v2` to `v3`. So did the same with Series, and the keys `"-1"` and `"-2"` were read as columns too.

**Cause.** [The first fix](dictionary-of-neighbours-is-read-as-columns.md) looked for the keys only in lists and tuples, and took a key for a number only if it had nothing but digits.

**Fix.** The keys are looked for in the columns once those are Arrow's, whatever they were before. Keys that end in a digit and have no letter count as numbers.

**Test.** `test_what_could_mean_another_graph_is_refused_with_advice` has four more dictionaries.

**Cost.** Columns of strings whose names all end in a digit are searched once.
