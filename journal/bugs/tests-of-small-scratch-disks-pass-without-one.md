# Two tests of small scratch disks passed where no such disk could be made

**Harm:** test. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. Where no tmpfs may be mounted, one returned at once, and the other ran on the machine's large disk.

**Cause.** They fell back on the imitated disk of the other tests, which is either full or has no limit.

**Fix.** Both fail without a tmpfs, and are marked as ignored. `scripts/test` runs them if it can mount one, and otherwise says that they were not run, which under `CI=true` is an error. The state machines' tests of the same rules run everywhere.

**Test.** `checkpoints_give_their_scratch_space_up_to_messages` and `a_job_whose_messages_outgrow_the_scratch_disks_fails_and_says_so`.

**Cost.** A bare `cargo test` skips them.
