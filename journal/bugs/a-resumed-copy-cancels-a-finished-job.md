# A job that was resumed in a copy can be cancelled there after the original has finished it

**Harm:** a cancellation is confirmed over a finished output. **Status:** open. **Found by:** a tester of the store's tools.

**How it showed.** A job was resumed in an adopted copy that had no workers. The original then finished it. In the copy, `cancel` exited with 0 and the job became `cancelled`, although the manual says that it becomes `done`. The output stayed whole.

**Cause.** By the code, the look for a receipt in `requests/held.rs` is made only while the job is held.

**Fix.** None yet.

**Test.** `test_a_job_that_the_original_has_finished_is_done_although_it_is_cancelled` in `audit/aimed` is expected to fail if the job was resumed.

**Cost.** None.
