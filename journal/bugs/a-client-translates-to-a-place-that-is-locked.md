# A client translates to a store's former place if the user may not read that

**Harm:** jobs fail. **Status:** open. **Found by:** a tester of moved stores.

**How it showed.** A store was moved out of a folder that its user may not enter, and `store alias` was run. A client that named the store by a link then had its input in the store looked for at the old place, and the job failed.
It is done if the old folder can be read, and in `09bf4d9a` and `eff07101`.

**Cause.** `vacated_urls` in `crates/node/src/identity.rs` retires no place that it may not read, so that stays the first URL. `Alias::of` in `crates/node/src/client/places.rs` assumes that only a store of an earlier release can have left its first URL.

**Fix.** None yet. A client cannot tell a first URL that the store has left from one that only other machines have. [The leader would have to say so](a-client-follows-a-leader-to-a-retired-url.md).

**Test.** `test_a_client_with_a_link_uses_a_store_whose_former_place_is_locked` is expected to fail.

**Cost.** None so far.
