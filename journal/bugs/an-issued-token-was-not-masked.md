# An issued token was not masked

**Harm:** security. **Status:** fixed. **Found by:** a review of the code and the manual.

**How it showed.** A server's complaint that quoted the request showed a role's temporary token, in the log and in a job's reason.

**Cause.** Only the values of the environment's variables were masked.

**Fix.** Each credential that a request uses is noted, for all three providers, and the last 64 are masked too.

**Test.** `a_complaint_that_quotes_the_request_does_not_show_an_issued_token`, on a mock of S3 alone.

**Cost.** Each request compares its secrets with the known ones.
