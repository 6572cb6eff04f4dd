# A job that had computed its whole answer failed if its bucket refused the coordinator for a moment

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A store on S3 answered 403 for 12 s, in which the job ended its last superstep. It failed with "cannot read" its list of input files. A proxy's own 404 for 6 s failed one with the false reason that its input had vanished, or made the coordinator exit because its log seemed to be gone.

**Cause.** The check before the commit outlasted a refusal by the input, but not one by the store that has the list. A 404 to a listing was taken to mean that the folder was gone, although a missing folder has an empty listing.

**Fix.** Every call of that check outlasts a refusal for 15 minutes, with the reason shown, as does the write of a list that is made again. A 404 without a code to a listing is a refusal, and no entry of the log is called missing in a bucket that cannot be listed.

**Test.** `a_finished_job_outlasts_a_store_that_refuses_its_list_of_input_files_for_a_while`, `a_leader_outlasts_a_proxy_that_finds_nothing_in_its_bucket` and `a_proxy_that_has_lost_its_server_does_not_say_that_a_folder_is_gone`.

**Cost.** None.
