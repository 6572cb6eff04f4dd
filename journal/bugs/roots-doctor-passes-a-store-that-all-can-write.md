# Root's doctor passes a store that every user can write to

**Harm:** a cluster that cannot be restarted passes for sound. **Status:** fixed. **Found by:** a tester of the fixes to the operator's tools.

**How it showed.** After `chmod 777` of a running cluster's store, root's `doctor` said that all is well. A coordinator then refused to start there. The doctor used to name the problem.

**Cause.** `try_store` in `crates/lockstep/src/commands/doctor/mod.rs` leaves a store that is in use to the clients' check, which root skips whole.

**Fix.** The doctor checks the trust of a store in use too, if every user can write to it.

**Test.** `test_roots_doctor_finds_a_store_that_every_user_can_write_to`.

**Cost.** None.
