# A job that had checkpoints failed at once if its input was denied for a moment during a rebuild

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. In the state machines, a member and the coordinator were both denied an input file, as they are while a bucket's credentials are replaced, and the job failed.

**Cause.** Any error in the coordinator's own try of the file ended the job, although every other refusal of all workers is given time to pass.

**Fix.** A denial does not count in that try if the job has a checkpoint in the store. The job then waits as for any general refusal. A file that is missing still fails it at once.

**Test.** `a_job_outlasts_any_fault_of_others_and_leaves_its_workers_to_the_next_job_meanwhile`.

**Cost.** A lasting denial fails such a job after 90 s, or after as long as it had worked.
