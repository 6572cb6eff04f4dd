# A glob was refused for a table that it does not read

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the fixes to leaks.

**How it showed.** `--input 'in/*.csv'` was refused because another user's link `in/other` led to a private Delta table. Release `eff07101` read it.
A broken link or a closed folder at `in/other/metadata` had the same effect.

**Cause.** A listing refused whatever it could not follow in any folder with the name of a table's log. But a log matters only to the files of its own table.

**Fix.** The walk notes such logs, and refuses one only if the input has a file in its table.

**Test.** `a_log_that_cannot_be_followed_matters_only_if_its_table_has_a_file_that_is_read` and `another_users_link_to_a_private_table_matters_only_if_a_file_behind_it_is_read`.

**Cost.** An input that is refused for such a log is walked twice.
