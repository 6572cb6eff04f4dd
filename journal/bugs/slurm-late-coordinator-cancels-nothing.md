# A batch job whose coordinators started late left an abandoned job running

**Harm:** broken promise. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. If Slurm took more than 15 s to start a coordinator, the job of a cancelled batch job was not cancelled. It kept its output folder, so the new batch job failed.

**Cause.** The script asked once for the list of jobs, and took a failure of `lockstep status` for an empty list.

**Fix.** It asks again, and cancels again, until both have worked or 90 s have passed.

**Test.** `test_the_next_batch_job_cancels_a_job_whose_batch_job_was_cancelled_while_it_waited`, in the case whose coordinators are late.

**Cost.** A batch job whose coordinators never start fails about 80 s later.
