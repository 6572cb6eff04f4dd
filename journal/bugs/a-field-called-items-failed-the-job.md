# A field called `items` failed the job

**Harm:** a needless failure. **Status:** fixed. **Found by:** a tester of Python programs.

**How it showed.** A `NamedTuple` with a field `items`, as a global or an aggregate, gave "'list' object is not callable".

**Cause.** The hash that notices changes took any container with that attribute for a mapping.

**Fix.** It asks whether the container is a `Mapping`.

**Test.** `test_a_part_with_its_own_plus_leaves_the_rest_of_a_sum_as_declared` reads such an aggregate.

**Cost.** There is none.
