# A wrong endpoint or key for a bucket was taken for an outage, and waited for without end

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** `lockstep run` never ended with an endpoint that lacked `http://`, a key that ended in a line break, a container's name that was not valid, or an expired session token.

**Cause.** Every error counted as an outage unless it was on a short list of Amazon's codes, and a 400 to a HEAD never showed its code.

**Fix.** Such endpoints and values are refused when the bucket is opened. A 400 with a code is a refusal, unless the code says that the request was cut short or damaged, or that a token which will be renewed has expired. A HEAD that gets a 400 is repeated as a GET.

**Test.** `a_mistake_that_no_waiting_mends_is_refused`.

**Cost.** None.
