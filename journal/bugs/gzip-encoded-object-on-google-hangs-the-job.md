# On Google's storage, an input that was stored with `Content-Encoding: gzip` made its job wait for ever

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Each read failed with "Received non-partial response when range requested", and was tried again without end.

**Cause.** Google unpacks such an object, and ignores the range, for a client that does not accept gzip. That error was taken for an outage.

**Fix.** Reads of ranges from Google accept gzip, so they get the stored bytes, which the readers know by their content. A server that still ignores a range is refused.

**Test.** `google_is_asked_for_the_stored_bytes_of_an_encoded_object`.

**Cost.** None.
