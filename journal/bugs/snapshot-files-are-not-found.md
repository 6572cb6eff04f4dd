# The files of a Delta or Iceberg table were not found

**Harm:** failed job. **Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** A Delta table in a bucket had a space in its path, or an Iceberg warehouse was relative. The absolute paths of a Delta
clone were wrong too.

**Cause.** The libraries' paths were passed on as they came, but the engine takes URLs literally and starts relative ones from the list.

**Fix.** Delta's paths are resolved as the URIs that its protocol says they are. Iceberg's are resolved by PyIceberg.

**Test.** `test_the_paths_in_a_delta_log_are_uris` and `test_an_iceberg_warehouse_may_be_relative`.

**Cost.** None.
