# A store and its files are known by absolute paths

**Harm:** a live job hangs, and jobs and results from Python are lost to a move. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** After a move and `store alias`, Python's tables and results were still sought at the old path. A backup that was put at the old path was served without adoption, and cancelling a job there removed the live job's claim and token. `doctor` timed out on a machine that mounts the store at another path than the cluster.

**Cause.** The log holds paths inside the store as the submitter's absolute URLs, and nothing translates them. `alias` in `crates/node/src/admin.rs` adds URLs to the identity, and never retires one.

**Fix.** `alias` retires a URL that no longer leads to a stopped store. Such a URL still works on a machine that does not see the store elsewhere, since it may be that machine's mount.
Before a coordinator serves, `crates/node/src/coordinator/relocation.rs` seeks each job's files at their paths within the store, and logs their new URLs and versions if their content is the same. So an adopted copy reads and writes its own files too, and not the original's.
A client that mounts the store at another path translates its URLs to the leader's and back.
Relative paths in the log were the other choice. They would have left out every job of an earlier release, and the versions that a copy changes.

**Test.** `test_a_backup_at_a_stores_former_path_is_refused_until_it_is_adopted`, `test_a_result_from_python_moves_with_its_store` and `test_the_doctor_passes_a_sound_cluster_by_an_alias_of_its_store`.

**Cost.** A coordinator whose store holds tables or results reads the log twice at its start, and lists those files. After a copy it reads the results once.
