# A job that had lost its list of input files failed if a file was added to its input or removed from it

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. With the list, an added file is ignored, a deleted one matters only to a rebuild, and a denied one is waited for. Without it, each of these failed a job, even after its last superstep.

**Cause.** The list was the only record of which files were the job's. The log's fingerprint can only tell whether all is the same.

**Fix.** The list is written twice, and the copy is used first. A job that loses both still depends on the fingerprint. The log cannot hold the list, which may name millions of files, since entries are kept for ever.

**Test.** `a_job_that_has_lost_its_list_of_input_files_still_ignores_files_that_were_added`. The tests of the fingerprint now damage both copies.

**Cost.** One more put and one more file for each job.
