# One worker's word, or a want of memory in superstep 0, still failed some jobs that could have gone on

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. Three cases did so. A job on one worker lost its checkpoints after five breakdowns. A job that was loading failed at one worker's
refusal if it could not spare that worker. A job that had gone back to superstep 0 failed if it ran out of memory there, although it had been further.

**Cause.** Each was taken for the job's own fault without further evidence.

**Fix.** A built-in program with a checkpoint pauses on its one worker. A loading job has the refused worker change ranks, as a loaded one does, and then pauses for eight
tries. Superstep 0 fails a job for memory only if the job has never been beyond it. A crash in a user's code on the only worker cannot be told from a bad program,
and still fails the job.

**Test.** `a_job_on_one_worker_that_keeps_crashing_keeps_its_checkpoint_unless_it_runs_a_users_code`,
`a_refusal_of_one_worker_that_a_job_cannot_spare_never_fails_it_once_it_has_loaded_and_at_first_not_soon`,
`a_job_that_has_been_beyond_superstep_0_is_not_failed_when_it_runs_out_of_memory_there`.

**Cost.** An input that no worker may read takes a few more attempts to fail a job that can spare none.
