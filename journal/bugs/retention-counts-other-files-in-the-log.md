# Other files in `log/` make new jobs expire at once

**Harm:** a history is deleted before its time. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** `log/` held 30 old files such as `worker.log.1`, and the cluster had been idle for its retention. The next job left the listings as it ended, and its history was deleted at the next sweep.

**Cause.** `survey` in `crates/control/src/coordinator/retention.rs` takes the number of old files for a position in the log. The log's own checks pass over such files.

**Fix.** It counts only the files that are the log's entries, in their order.

**Test.** `test_other_files_in_the_logs_folder_make_no_job_expire`.

**Cost.** None.
