# The test of a lost owner and holder missed a checkpoint that was logged late

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. On two cores, `losing_an_owner_and_its_holder_or_all_workers_resumes_from_the_store` expected the job to resume from superstep 10, and it resumed from 20.

**Cause.** The test blocks the workers' writes, and took the checkpoint in a status soon afterwards for the store's last. But the leader may still be logging one whose files were saved before the block.

**Fix.** The test takes the store's last checkpoint from the status of the new attempt. That must be no older than the one seen before, and older than the peers'. The job must resume from exactly that one.

**Test.** The same test.

**Cost.** None.

**The tests today.** `losing_an_owner_and_its_holder_or_all_workers_resumes_from_the_store` has become `a_loss_beyond_the_code_resumes_from_the_store_unless_the_disks_come_back`.
