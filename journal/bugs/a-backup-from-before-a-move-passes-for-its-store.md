# A backup from before a move passes for its store

**Harm:** a backup disturbs the live cluster. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** A store was backed up, moved and given its alias. The backup was then put at the former path, on the same machine. The manual says that it is refused there, but a coordinator served it, and `cancel` deleted the token and the claim of the live job.

**Cause.** Only the identity of the moved store records the move. `StoreIdentity::lists` in `crates/node/src/identity.rs` reads that of the backup, which still has the former path as its own.

**Fix.** None yet.

**Test.** `test_a_backup_from_before_a_move_is_refused_at_the_former_path`, which is expected to fail.

**Cost.** None.
