# A store and its files are known by absolute paths

**Harm:** a live job hangs, and jobs and results from Python are lost to a move. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** After a move and `store alias`, Python's tables and results were still sought at the old path. A backup that was put at the old path was served without adoption, and cancelling a job there removed the live job's claim and token. `doctor` timed out on a machine that mounts the store at another path than the cluster.

**Cause.** The log holds paths inside the store as the submitter's absolute URLs, and nothing translates them. `alias` in `crates/node/src/admin.rs` adds URLs to the identity, and never retires one.

**Test.** `test_a_backup_at_a_stores_former_path_is_refused_until_it_is_adopted`, `test_a_result_from_python_moves_with_its_store` and `test_the_doctor_passes_a_sound_cluster_by_an_alias_of_its_store`, in `python/tests/known_issues/test_known_store_tools.py`, are expected to fail. No fix has been tried yet.
