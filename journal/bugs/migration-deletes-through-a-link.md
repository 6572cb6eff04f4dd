# A migration deleted files outside the store, through a link

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A job's folder had a link named `graph` to an archive, and `store migrate` emptied the archive.

**Cause.** It listed and deleted files with calls that follow links.

**Fix.** Saved files and beacons go through `Store::delete_own`, which follows no link.

**Test.** `a_migration_deletes_no_file_of_a_user_and_follows_no_link`.

**Cost.** None.
