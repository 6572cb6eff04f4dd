# The test of interrupted uploads often made a worker look faulty

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. `the_store_gets_a_checkpoint_even_if_no_attempt_lasts_long_enough_to_upload_one` failed three times
in a row on a busy machine. The store did get its checkpoint, but two workers had changed ranks in the last attempt.

**Cause.** The test ends each attempt by killing the same worker's executor, and its last kills could come without progress between
them. The leader now gives such a worker another's partitions, whereas the test counts on each worker saving only its own.

**Fix.** The test kills and restarts the whole worker, which loses the same state and accuses nobody. The assertions are unchanged.
Making the job advance before each kill was tried first, and let newer checkpoints race with those assertions.

**Test.** That test.

**Cost.** None.
