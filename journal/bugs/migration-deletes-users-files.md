# A migration deleted a user's files in a job's folder

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** `store migrate` deleted `jobs/ranks/graph/2024-11`, which the earlier release had left alone, and exited with 0.

**Cause.** It matched the names of saved files with or without the job's key, whatever the log's format.

**Fix.** It deletes through `Store::delete_own`, as the cluster does. In format 2 a name must end in the job's key. Earlier names have no key, so their first number must be one of the job's attempts.

**Test.** `a_migration_deletes_no_file_of_a_user_and_follows_no_link`.

**Cost.** None.
