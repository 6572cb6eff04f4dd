# A client translates to a store's former place if the user may not read that

**Harm:** jobs fail. **Status:** fixed. **Found by:** a tester of moved stores.

**How it showed.** A store was moved out of a folder that its user may not enter, and `store alias` was run. A client that named the store by a link then had its input in the store looked for at the old place, and the job failed.
It is done if the old folder can be read, and in `09bf4d9a` and `eff07101`.

**Cause.** `vacated_urls` in `crates/node/src/identity.rs` retires no place that it may not read, so that stays the first URL. `Alias::of` in `crates/node/src/client/places.rs` assumes that only a store of an earlier release can have left its first URL.

**Fix.** [No path of a user's is translated](../places.md), and Lockstep's own files are named by their paths in the store. The code that this page blames is gone.

**Test.** `test_own_files_work_on_any_mount_and_a_users_path_stays_as_given`.

**Cost.** The cluster must see a user's files at the paths that were given.
