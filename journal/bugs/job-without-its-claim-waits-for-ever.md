# A job waited for ever at its last step if the store had been restored, or its claim had been removed

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A store was put back to a time when a job was running that had since been cancelled, or whose
output had since been deleted. The job computed everything again and then stayed `paused`, with its workers. So did one whose
`.NAME.lockstep` had been removed. Both had finished before a missing staging folder became an outage.

**Cause.** Only the claim told a deleted staging folder from a vanished mount, and a job's end removes both.

**Fix.** The job's start records the inode and the time of birth of the folder above the output. If that folder is still there, the output
is free and the log has the job as active, the coordinator claims the output again. If it is taken, the job fails. A folder above the output
that has itself been deleted [is told from a vanished mount](deleted-parent-folder-pauses-the-job.md) by those above it.

**Test.** `a_job_whose_claim_and_staging_are_gone_claims_its_output_again` and
`an_output_is_not_claimed_again_in_the_empty_folder_that_a_mount_has_left`.

**Cost.** One more field in the log.

**Since then.** [The output's token](../output-token.md) has replaced this fix. A job that cannot find its token or its claim waits, and its status says what to do.
