# The region in the body of a rejection is not followed

**Harm:** a needless failure. **Status:** open. **Found by:** a tester who played the providers' documented behaviour.

**How it showed.** A request that was signed for the wrong region got `AuthorizationHeaderMalformed`, with the right region in its body and in no header. The job failed with the server's words.

**Likely cause.** `learn` in `bucket/region.rs` reads only `x-amz-bucket-region`. What a listing has taught is dropped with its client, and each worker begins with a read.

**Test.** `test_the_region_in_the_body_of_a_rejection_is_followed` is expected to fail. It runs only with `--runxfail`.
