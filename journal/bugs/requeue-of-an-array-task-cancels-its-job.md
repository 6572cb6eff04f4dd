# A requeue of the last task of a Slurm job array cancelled its job

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. Two tasks of an array had a store each. The first was done and the second was requeued, as preemption does. Its job was cancelled, and its checkpoints were deleted.

**Cause.** The last task has the array's own id, for which `squeue` prints a line for every task. The script read another task's line, and took the signal for `scancel`.

**Fix.** That task names itself to Slurm as `ID_TASK`.

**Test.** `test_the_requeued_last_task_of_an_array_resumes_from_its_checkpoint`.

**Cost.** None.
