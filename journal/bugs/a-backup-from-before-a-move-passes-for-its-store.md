# A backup from before a move passes for its store

**Harm:** a backup disturbs the live cluster. **Status:** fixed as far as a store can tell, and otherwise [a documented limit](../../docs/store.md#moving). **Found by:** a tester of the operator's tools.

**How it showed.** A store was backed up, moved and given its alias. The backup was then put at the former path, on the same machine. The manual says that it is refused there, but a coordinator served it, and `cancel` deleted the token and the claim of the live job.

**Cause.** Only the identity of the moved store records the move. `StoreIdentity::lists` in `crates/node/src/identity.rs` reads that of the backup, which still has the former path as its own.

**Fix.** `store alias` and each coordinator note a moved store's URLs under its id, in the user's state folder. A store is refused if that note leads to one of the same id that has retired its URL.

**Test.** `test_a_backup_from_before_a_move_is_refused_at_the_former_path`.

**Cost.** Each check of a store looks for that note.

**What is left.** A user without the note has nothing that tells the backup from a store that was restored in place. Any backup also passes on a machine that cannot see the moved store, since its path may be that machine's mount of the real one. `test_a_backup_at_a_former_path_passes_where_the_moved_store_is_out_of_sight` asserts what the manual says.

**Later.** A copy that `store backup` has made [knows that it is one](../backups-that-prove-themselves.md), and a cancellation there leaves the live job its token. See `test_a_job_that_is_cancelled_in_a_backup_at_its_stores_path_goes_on_in_the_original`. The limit remains for copies by hand.
