# A migrated job took other columns than it was submitted with

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Under the header `target_id,source_id`, `cfb7f4f` went by position. After the migration the job went by the names, and ranked the reversed graph.

**Cause.** The log records only that no columns were named, and later versions know more names.

**Fix.** The migration compares this version's choice of columns with that release's rule. If they differ, the job fails and asks for the columns to be named.

**Test.** `a_job_of_the_first_release_fails_if_this_version_would_take_other_columns`.

**Cost.** None.
