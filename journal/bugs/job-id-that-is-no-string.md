# A `job_id=` that was no string raised `TypeError`, and left its job running

**Harm:** other promise. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. On a running cluster, a number or a UUID was submitted, and the call then died. Also, a repeated call with a table was refused for "other options", with no word on which.

**Cause.** The id was made text for `submit`, but not for `wait` and `cancel`. A table and a temporary result have a new folder in each call.

**Fix.** The id is made text once. Nothing shows that two tables are the same, so the second call is still refused, and the error says why and how to follow the earlier job.

**Test.** `test_a_job_id_may_be_a_number_and_a_table_is_always_another_job`.

**Cost.** None.
