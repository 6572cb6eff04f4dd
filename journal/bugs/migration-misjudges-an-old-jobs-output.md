# A migration misjudges an old job's output

**Harm:** a job hangs, a sound result is refused, or a store cannot be upgraded. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** A job that was resumed in an adopted copy of an earlier release's store waited for ever for a token. A finished job of the first release was said to have a replaced output, because the migrating machine had not seen that folder. A store whose coordinators had used two paths was refused by `store migrate` under both.

**Cause.** `crates/migrate` judges outputs once, from one machine, by code of its own. For a copy it gives jobs new keys but neither tokens nor claims, `Fate::of` invents a fingerprint for an output that it cannot find, and `check_claimed_for` compares URLs as text.

**Test.** `test_an_adopted_copy_of_an_earlier_release_resumes_its_job`, `test_a_migration_that_does_not_see_a_finished_output_does_not_disown_it` and `test_a_store_that_has_claimed_outputs_by_two_paths_is_migrated`, in `python/tests/known_issues/test_known_store_tools.py`, are expected to fail. No fix has been tried yet.
