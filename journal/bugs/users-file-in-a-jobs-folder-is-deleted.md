# A user's file in a job's folder was deleted if the job could have chosen its name

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs, starting from a limit that the documents admitted.

**How it showed.** `trials/1`, `graph/1-2024` and `checkpoints/1-5/2031` were put in the folder of a running job, and were gone when it ended.

**Cause.** The cluster told its own files by the shape of their names alone.

**Fix.** The names of a job's listing, graph and checkpoint files end in the job's random key, and only those are deleted. `trials/` is deleted only for a checkup. A submission no longer needs to be refused for such a file.

**Test.** `no_sweep_deletes_a_file_that_the_cluster_did_not_write`, and `a_users_files_outlast_a_job_even_if_they_are_named_like_its_own`.

**Cost.** The names of the files in `jobs/ID` change.
