# Under Google's limit on changes to one object, `doctor` called a sound store broken and no coordinator started

**Harm:** broken promise. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Behind a proxy that allows one change a second to an object, the deletion of an object that had just been written was turned away
and never tried again.

**Cause.** Every deletion goes through the batch request of `object_store`, and a batch reports a 429 in the body of a successful reply. Only a reply's own status was taken for a
sign of a busy server.

**Fix.** A batch of deletions is sent again, after the usual pauses, if any part of its reply says that the server is busy. That holds for Azure's and
Amazon's batches too.

**Test.** `a_deletion_that_is_turned_away_inside_a_batch_is_sent_again`.

**Cost.** None.
