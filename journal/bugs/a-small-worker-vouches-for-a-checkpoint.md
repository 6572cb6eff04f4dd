# A worker that is too small for a job keeps it trying a checkpoint

**Harm:** a job that does not go on. **Status:** fixed. **Found by:** a tester of recent fixes.

**How it shows.** The leader and both of a job's workers get input/output errors from a stored checkpoint, and the job needs both workers. A spare can read the file, but has too little memory for the job. About every 70 seconds a member is evicted, is taken back and fails again. It was watched for five minutes. Without the spare, or if the spare has the same errors, the file is given up after two attempts.

**Cause.** In `second_opinion.rs`, any worker's verdict that the file is sound outranked the end of the job's wait, even if that worker could never be a member.

**Fix.** Only a member's verdict outranks the end of the wait. A spare that can serve the job is a member by then, since it replaces the worker that was evicted. Letting the wait outrank every
verdict would be simpler, but one worker that misreads could then discard a checkpoint that the other members read.

**Test.** `a_checkpoint_is_given_up_that_only_a_spare_can_read_which_is_too_small_for_the_job`, and `audit/aimed/test_small_witnesses.py`.

**Cost.** None.
