# A new leader let go of evicted workers that still held part of the newest checkpoint

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A worker is evicted while alive, the leader changes before the members have made their copies again, and
then another member is lost. The evicted worker had ended its executor, so the job could go back to the store's checkpoint.

**Cause.** Only the leader's memory said which former members were reserves. A new leader gave them no duty.

**Fix.** Each attempt's entry in the log names its reserves. The ledger works out their witnesses, so every leader has the same.

**Test.** `a_new_leader_counts_on_the_disk_of_a_worker_that_the_old_one_evicted`.

**Cost.** An attempt's entry has one more field, with a default, so the log's format is the same.
