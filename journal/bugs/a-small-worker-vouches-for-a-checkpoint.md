# A worker that is too small for a job keeps it trying a checkpoint

**Harm:** a job that does not go on. **Status:** open. **Found by:** a tester of recent fixes.

**How it shows.** The leader and both of a job's workers get input/output errors from a stored checkpoint, and the job needs both workers. A spare can read the file, but has too little memory for the job. About every 70 seconds a member is evicted, is taken back and fails again. It was watched for five minutes. Without the spare, or if the spare has the same errors, the file is given up after two attempts.

**Cause.** This is from reading the code. In `second_opinion.rs`, any worker's verdict that the file is sound outranks the end of the job's wait, even if that worker can never be a member.

**Test.** `audit/aimed/test_small_witnesses.py`, as an expected failure.
