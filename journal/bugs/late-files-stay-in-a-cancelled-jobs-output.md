# A marker or a part that a bucket finished late stayed in a cancelled job's output

**Harm:** lost data. **Status:** fixed. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** The cluster died during a copy, the next leader retracted the commit, and then the copy landed. The job was cancelled, and `_SUCCESS` stayed in an empty folder for good.

**Cause.** Only a further commit looked for late files, and a job whose commit had been retracted ended like one that had never had any.

**Fix.** Every ending [removes the job's own files](../output-settlement.md) until a listing shows none. In a bucket, leaders go on looking until the job expires, also if it is done. They look between a retraction and the next commit too.

**Test.** `a_job_is_cancelled_only_after_the_late_files_of_its_retracted_commit_are_gone`, `any_leader_removes_the_files_that_a_bucket_finishes_long_after_their_job_was_cancelled`,
`a_part_of_a_retracted_commit_that_joins_the_finished_output_is_removed` and `a_leader_frozen_at_any_operation_of_removing_late_files_spares_the_equal_output_of_a_later_job`.

**Cost.** A few requests for each such job, at intervals that grow to five minutes.
