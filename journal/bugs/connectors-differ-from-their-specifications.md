# A catalog's plan lost a scan's filter, and a converted Delta table had other units of time

**Harm:** wrong answer. **Status:** fixed. **Found by:** a developer who read the connectors against Iceberg's specification, Delta's protocol and NetworkX's functions.

**How it showed.** There were four mismatches:

- A REST catalog that plans a scan may leave out what remains of the filter. The job then read rows that the filter excludes. This was shown with a mock of the catalog.
- A folder with times in milliseconds or nanoseconds that was converted to a Delta table gave a program those integers, although the table has microseconds.
- `pagerank` with an `nstart` of zeros raised `ZeroDivisionError`, where NetworkX fails to converge.
- A declined `louvain_communities` had drawn from the seeded generator that NetworkX then used.

**Cause.** PyIceberg gives a missing residual as one that is always true, which is harmless only in its own reader. Delta's units were checked only if the log recorded a widening.

**Fix.** Scans are always planned from the manifests, which were read anyway. The unit in a Delta table's first file must be the table's, by the same test as for Iceberg, and the engine compares the other files with it. The backend raises NetworkX's error, and checks the weights before it draws.

Iceberg's type promotions, default values, projection and name mapping showed no other wrong answer, nor did Delta's requirements for readers. About 630 filters at the boundaries of twelve kinds of partition gave the library's rows or a refusal.
Two differences are kept on purpose. A column that a file lacks is refused and not read as null, and `min_weight` is compared in a file's own type even after its column was widened.

**Test.** `test_a_filter_holds_although_the_catalog_plans_scans_without_residuals`, `test_a_converted_folders_times_do_not_pass_for_the_tables`, `test_a_start_without_any_weight_never_converges` and `test_a_declined_call_draws_no_random_number`.

**Cost.** Python reads one footer of a Delta table if the job uses a column of times.
