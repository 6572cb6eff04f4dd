# An alias keeps the URL of a bucket that has been deleted

**Harm:** finished outputs are out of reach. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A store was moved to another bucket, and the old bucket was deleted. `store alias` kept the old URL as the first. The outputs in the store did not move with it, so `wait` looked for them in the deleted bucket. If that bucket is only emptied, its URL is retired.

**Cause.** `vacated_urls` in `crates/node/src/identity.rs` counts only a missing identity, and a missing bucket is another error.

**Fix.** A reply that the bucket does not exist retires its URL too, if no coordinator is running. At first [any refusal did](a-denied-bucket-is-retired.md).

**Test.** `test_a_store_that_has_left_a_deleted_bucket_retires_its_url`.

**Cost.** None.
