# On S3 Express, the listing of uploads was signed with one key and carried the token of another

**Harm:** broken promise. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** It was found by reading. Every output in such a bucket would have been refused.

**Cause.** The rewritten request was signed again with the user's keys, but kept the token of the library's session.

**Fix.** The token is dropped, and the request is signed for the service `s3express`, which takes the user's own keys.

**Test.** `a_listing_on_s3_express_is_not_sent_with_one_keys_token_and_anothers_signature`. S3 Express itself was not tried.

**Cost.** None.
