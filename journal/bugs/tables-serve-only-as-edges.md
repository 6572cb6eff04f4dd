# A Delta or Iceberg table served only as the edges, and not by a `file://` URL

**Harm:** a sound input fails. **Status:** fixed. **Found by:** a tester of the connectors, and a developer.

**How it showed.** Such a table was refused with the advice to pass it to Python, although Python had been given it.

**Cause.** Only the edges were looked at, and only as a plain path.

**Fix.** All tables are opened by one function. Those that are not the edges are read through their library.

**Test.** `test_a_table_serves_in_any_role`.

**Cost.** None.
