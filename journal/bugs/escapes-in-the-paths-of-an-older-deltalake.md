# With an older deltalake, a table failed if its paths needed escapes

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** With deltalake 1.1.4, a table that was partitioned by a time, or by a string with a space, failed for a file that does not exist. Up to 1.2.1, so did a table in a folder such as `web links`.

**Cause.** The protocol stores each `path` as a URI, which a reader decodes once. Version 1.1.4 writes that rightly: the value `a b` has the folder `k=a%20b`, and the log says `k=a%2520b`.
But before 1.2.0, `get_add_actions` has decoded the path already, and Lockstep decoded it again. The table's own place has escapes in every version, even where it lacks the scheme, and Lockstep escaped it again.

**Fix.** The paths of versions 1.0 and 1.1 get their escapes back. The version must decide, since `k=a%20b` is a valid path in either form. A place without a scheme only gains the scheme.

**Test.** `test_deltalake_may_have_decoded_its_paths` and `test_a_delta_tables_place_has_escapes_even_as_a_path` imitate those versions. Versions 1.0.2, 1.1.4, 1.2.1, 1.3.2 and 1.8.0 themselves were tried by hand on a disk, also with shallow clones.

**Cost.** None.
