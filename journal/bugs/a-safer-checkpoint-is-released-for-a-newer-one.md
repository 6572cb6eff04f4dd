# A checkpoint was deleted for a newer one that survived less

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of checkpoints.

**How it showed.** A job started again when its workers restarted with full disks or removed scratch folders, when one machine was lost while the other was paused, or when two were lost beside a spare whose link had healed.

**Cause.** Files in memory were reported like synced ones. A checkpoint counted as protected by whatever the present cluster could tolerate. A worker that had been cut off never got fragments again.

**Fix.** The leader keeps the newest synced checkpoint, and those that tolerate more losses, until the store has a later one. A worker makes its scratch folder again. A worker that was cut off is tried again when its exclusion expires.

**Test.** `a_checkpoint_stays_beside_newer_ones_that_survive_less_until_the_cluster_is_whole_again` and `without_a_disk_files_go_to_memory_as_far_as_that_is_allowed`. The simulator's `--bad-disks` failed on this before the fix.

**Cost.** A degraded cluster keeps up to three more checkpoints. A spare that stays cut off holds protection up for two failure timeouts in every fourteen.
