# A restore brings a leaked secret back

**Harm:** a revoked secret and token are valid again. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** The secret was replaced as the manual says. Then an older backup was restored at the store's URL, which is said to need nothing. `token` printed the old token again, and the running worker went back to the old secret.

**Cause.** Nothing remembers that a secret was retired. `Keyring::adopt` in `crates/node/src/connection/keyring.rs` accepts one that it has given up before.

**Test.** `test_a_restore_does_not_bring_a_replaced_secret_back`, in `python/tests/known_issues/test_known_upkeep.py`, is expected to fail.
