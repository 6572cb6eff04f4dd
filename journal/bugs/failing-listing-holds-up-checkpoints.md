# A store that could not list a job's folder held up its checkpoints and recoveries

**Harm:** hang. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading. Before it logs saved files, a leader [lists them](restored-store-logs-wiped-files.md). While that listing failed, it logged no checkpoint, and no attempt that came with one, although reads and writes worked.

**Cause.** The listing was tried again without end, though it only saves a request for each file.

**Fix.** It is tried once, for 10 s at most. Each file that it has not shown is then asked for.

**Test.** `a_store_that_cannot_list_a_jobs_files_holds_up_no_checkpoint`.

**Cost.** None.
