# A job that was resumed in a copy can be cancelled there after the original has finished it

**Harm:** a cancellation is confirmed over a finished output. **Status:** fixed. **Found by:** a tester of the store's tools.

**How it showed.** A job was resumed in an adopted copy that had no workers. The original then finished it. In the copy, `cancel` exited with 0 and the job became `cancelled`, although the manual says that it becomes `done`. The output stayed whole.

**Cause.** The copy looked for the job's receipt once, as it was resumed. Only a failure made it look again.

**Fix.** In a copy, a cancellation too waits for a look that begins after it. An output that is out of reach is [another matter](restored-store-cancels-a-finished-job.md).

**Test.** `a_job_that_is_resumed_in_a_copy_is_not_cancelled_there_once_the_original_has_finished_it`, and `test_a_job_that_the_original_has_finished_is_done_although_it_is_cancelled` in `audit/aimed`.

**Cost.** If the job's output has gone out of reach since it was resumed, cancelling it takes 45 s.
