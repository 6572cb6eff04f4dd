# A client sends its files to a URL that the store has left

**Harm:** sound jobs fail or never start. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A store was moved and given an alias by `eff07101`, and its cluster was then upgraded. For a client that named the store through a link, `doctor` failed, and a job with its input in the store failed with "no files found" at the old path. Both succeed under `eff07101`.

**Cause.** That release retired no URL, so the old one is still the store's first. `Alias::of` in `crates/node/src/client/places.rs` translates to the first URL whenever the client and the leader spell the store differently.

**Fix.** In a store that an earlier release has founded, a client translates to the leader's URL, unless it has the first one itself. Doing so in every store [broke another case](a-client-sends-files-to-the-leaders-alias.md).

**Test.** `test_a_client_with_a_link_uses_a_store_that_the_last_release_has_moved`.

**Cost.** None.
