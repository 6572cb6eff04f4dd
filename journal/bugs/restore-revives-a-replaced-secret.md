# A restore brings a leaked secret back

**Harm:** a revoked secret and token are valid again. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** The secret was replaced as the manual says. Then an older backup was restored at the store's URL, which is said to need nothing. `token` printed the old token again, and the running worker went back to the old secret.

**Cause.** Nothing remembers that a secret was retired. `Keyring::adopt` in `crates/node/src/connection/keyring.rs` accepts one that it has given up before.

**Fix.** A coordinator notes a digest of its store's secret in its user's state folder. If it finds a secret that a later one had replaced, it makes a new one before it serves, and the workers follow.

**Test.** `test_a_restore_does_not_bring_a_replaced_secret_back`.

**Cost.** One small file for each store, and a new token after such a restore. Nothing in the store can outlast its restore, so a coordinator on a new machine, or without a lasting home, cannot know.
