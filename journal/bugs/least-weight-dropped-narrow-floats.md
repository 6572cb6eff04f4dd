# `--min-weight 0.95` dropped 32-bit scores of 0.95

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of other tools' files.

**How it showed.** Clusters fell apart that the same table as CSV kept together.

**Cause.** The widened 0.949999988 was compared with the 64-bit threshold.

**Fix.** The threshold counts as each file's own type would store it. A prepared graph records the narrow types of its input.

**Test.** `the_least_weight_is_compared_in_the_columns_own_type`, `test_a_prepared_graph_keeps_its_kind_of_ids_and_its_type_of_weights`.

**Cost.** A graph that an earlier release prepared has no such record, and must be prepared again to gain it.
