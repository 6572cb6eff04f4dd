# A backup passes for a store that was moved before moves were counted

**Harm:** a backup passes for its store. **Status:** fixed as far as a store can tell, and otherwise [a documented limit](../../docs/store.md#moving). **Found by:** a tester of moved stores.

**How it showed.** A store was moved with `6b5a4210`. After the upgrade, a backup from before the move was put at the old path, and its coordinator started beside the live one, although the user had the note of the move.
It is refused before `09bf4d9a`, and if a later build has made the move. No release has retired URLs, so only stores that unreleased builds have moved are affected.

**Cause.** `up_to_date` in `crates/node/src/identity.rs` demands that the moved store counts more moves than the backup. An identity without that field counts none, even if it has former URLs.

**Fix.** An identity that has neither a count nor a former URL has never moved, so it is the older one whatever the other counts. A backup that was taken between two uncounted moves still passes.

**Test.** `test_a_backup_is_refused_at_the_path_that_its_store_has_left` shows the case that is fixed.

**Cost.** None.
