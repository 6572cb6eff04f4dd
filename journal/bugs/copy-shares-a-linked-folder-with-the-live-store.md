# An adopted copy changes the live store through a linked folder

**Harm:** a live job's files are deleted, or its job is stopped. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A store kept `jobs/` or `log/` on another disk, by a link, and `cp -a` copied the link. With `jobs/`, a drill that cancelled the held job in the adopted copy deleted the live job's listing and saved graph at the copy's next sweep. With `log/`, `store adopt` wrote its entry into the live log, so the live job was held. Both commands exited with 0.

**Cause.** `adopt` in `crates/node/src/admin.rs` compared only the store's own URL, and not where its folders lead. The copy's jobs keep their keys, so `condemn` in `crates/control/src/coordinator/retention.rs` takes the live files for its own.

**Fix.** Before it changes anything, the command refuses a copy in which any of the store's folders leads outside it. It does not look for the original, which may be out of sight.

**Test.** `test_a_drill_deletes_no_file_of_a_live_job_through_a_linked_folder` and `test_adopting_a_copy_holds_no_live_job_through_a_linked_log`, in `python/tests/test_backups.py`.

**Cost.** A copy with a linked folder of its own must hold that folder itself while it is adopted.
