# A job that an early release finished after a backup fails or is cancelled in that backup

**Harm:** a job that is not done, beside its whole output. **Status:** [a documented limit](../../docs/store.md#adopting-a-copy). **Found by:** a tester of the operator's tools.

**How it showed.** A job was open in a backup of a store of `cfb7f4f` or `2fdcd74`, and that release then finished it. In the adopted backup, `cancel` succeeded, and `resume` made the job fail because its folder held a finished result. The output stayed as it was.

**Cause.** Those releases wrote no receipt, and a job's end removed its claim.

**Fix.** None is possible. Nothing in or beside such an output names its job, so it looks the same if the job was cancelled and another wrote to that folder. Calling the job done would then confirm another job's answer.

**Test.** `test_a_backup_cancels_a_job_that_an_early_release_has_finished_and_leaves_its_output` asserts what the manual says.

**Cost.** None.
