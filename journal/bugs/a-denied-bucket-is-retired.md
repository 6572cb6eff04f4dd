# An alias takes a bucket that it may not read for a deleted one

**Harm:** a sound, live store is refused. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** `store alias` was run on a disk's copy of a store in a bucket, with a key that the bucket denied. It retired the bucket's URL and noted a move. From then on, that user's `status` and `coordinator` refused the live store, even with the right key, and advised adopting it.

**Cause.** Since the fix for [a deleted bucket](an-alias-keeps-the-url-of-a-deleted-bucket.md), `vacated_urls` in `crates/node/src/identity.rs` counted every refusal as the store's absence. No release had this bug.

**Fix.** The error for a missing bucket has a fault of its own, and no other refusal retires a URL.

**Test.** `test_an_alias_retires_a_deleted_bucket_but_none_that_it_may_not_read`, and `test_an_alias_of_a_backup_leaves_a_live_store_that_it_may_not_read_usable` in `audit/aimed`.

**Cost.** None.
