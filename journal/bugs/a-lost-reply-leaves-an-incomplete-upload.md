# A lost reply from S3 leaves an incomplete upload

**Harm:** an empty upload stays in the bucket. **Status:** [a documented limit](../../docs/operations.md#retention). **Found by:** the review that listed the known bugs.

**How it showed.** S3 begins the upload of a part, and its reply is lost. The worker begins another, and the job is done with the right answer. The first upload is still listed afterwards.

**Cause.** Only the reply has the upload's id, so no record in the staging names it. A listing does not show who began an upload, and the job leaves alone what may be another program's.

**Fix.** None is safe, since the job cannot tell that upload from another program's. It holds no data, and the manual has the lifecycle rule that aborts it. A reply that is only late [leaves nothing](overtaken-writes-stay-in-the-bucket.md).

**Test.** `a_lost_reply_to_the_start_of_an_upload_leaves_only_that_upload_behind`.

**Cost.** None.
