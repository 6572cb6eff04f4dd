# Every table of deltalake 1.2 on a disk, and of PyIceberg 0.9, fails

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** With deltalake 1.0.2, 1.1.4 or 1.2.1, `lockstep.wcc` of a table on a disk fails, since "edges.list has a bad line" that begins with `:///`.
With PyIceberg 0.9.1 it raises a `TypeError` about `parse_location`. Release `eff07101` read these tables, and neither the changelog nor the package asks for newer versions.
deltalake 1.4.2 and PyIceberg 0.10.0 work.

**Cause.** `_delta_url` expects a scheme in `table_uri`, where those versions give a plain path. `_iceberg_url` passes an argument that PyIceberg 0.9 does not take.

**Fix.** A Delta table's place may be a plain path, and PyIceberg is given the properties only if they name a default scheme.

**Test.** `test_a_delta_table_may_give_its_place_as_a_path` and `test_pyiceberg_may_parse_a_location_alone`.

**Cost.** None.
