# After the secret had been replaced, one closed connection cost a worker and a rollback

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A connection between two executors was reset after the secret had changed. Each refused the other, and one was evicted.

**Cause.** An executor was given its credentials only when an attempt began.

**Fix.** A worker sends its executor the credentials whenever they have changed, and the mesh uses them for every later call.

**Test.** `a_connection_that_closes_after_the_secret_was_replaced_costs_no_rollback`.

**Cost.** None.
