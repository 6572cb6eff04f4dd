# A migration vouches for an output of the first release that has changed since

**Harm:** `wait` succeeds for an output that is not whole. **Status:** fixed. **Found by:** a tester of the fixes to the operator's tools.

**How it showed.** A part of a finished job of `cfb7f4f` was cut short, and the store was migrated afterwards. `wait` exited with 0. For the later releases it reports the change.

**Cause.** That log has only the parts' names. `find_marked` in `crates/migrate/src/old_output.rs` takes the fingerprint of the files that it finds, even if they were written after the job's end.

**Fix.** The migration takes no fingerprint of an output with a part that is younger than both its marker and the job's end, so `wait` reports the change.

**Test.** `test_a_migration_does_not_vouch_for_a_part_that_was_cut_after_its_jobs_end`.

**Cost.** None.
