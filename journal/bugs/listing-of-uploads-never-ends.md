# A server that gave the same page of uploads for ever kept a claim from ending

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A reply that said it was truncated, and gave no new marker, was asked for again without end.

**Cause.** The loop trusted the server to make progress.

**Fix.** A marker that repeats is a refusal.

**Test.** `a_listing_of_uploads_that_never_gets_past_its_first_page_is_refused`.

**Cost.** None.
