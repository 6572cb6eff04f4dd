# A job waited without end if the store's disk could not read its code

**Harm:** hang. **Status:** fixed. **Found by:** the review that listed the known bugs.

**How it showed.** Every read of a job's listing or of its compiled program gave an input/output error. The job waited, and named the file.

**Cause.** Only graphs and checkpoints counted as damaged once their reads had kept failing.

**Fix.** The same now holds for a listing, on workers and on the leader. It is then replaced by its second copy, or made again.
A program has one copy, and one machine's faulty mount must not fail a sound job. So a worker that cannot read it for six failure timeouts reports it as missing, and the leader reads it too.
The job fails if that keeps failing for 20 s. Otherwise the worker is replaced.

**Test.** `test_a_listing_on_a_bad_sector_is_replaced_by_its_copy` and `a_list_of_input_files_on_a_bad_sector_holds_up_no_commit`.
For the program, `test_a_job_whose_code_nobody_can_read_fails` and `test_a_worker_that_alone_cannot_read_a_jobs_code_is_replaced`.

**Cost.** The leader reads a program once whenever a worker misses it. For as long as the leader's cache hides the damage, the job keeps trying other workers.
A tester showed that errors on that one file which pass after a minute now fail a job that has to load its program just then, where it used to wait. Errors on all of the store's files are still waited out.
