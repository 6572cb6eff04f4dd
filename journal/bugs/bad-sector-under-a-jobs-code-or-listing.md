# A job waits without end if the store's disk cannot read its code

**Harm:** hang. **Status:** open. **Found by:** the review that listed the known bugs.

**How it showed.** Every read of a job's listing or of its compiled program gave an input/output error. The job waited, and named the file.

**Cause.** Only graphs and checkpoints counted as damaged once their reads had kept failing.

**Fix.** The same now holds for a listing, on workers and on the leader. It is then replaced by its second copy, or made again.

**Test.** `test_a_listing_on_a_bad_sector_is_replaced_by_its_copy` and `a_list_of_input_files_on_a_bad_sector_holds_up_no_commit`.

**Cost.** None.

**What is left.** A program has one copy, and damage to it fails the job on one worker's word. Applying the same rule would let one machine's faulty mount fail a sound job, so it first needs a second opinion from the leader. `test_a_job_whose_code_nobody_can_read_fails` is expected to fail.
