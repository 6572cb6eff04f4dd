# A connection that closed at the leader's end alone cost a sound worker and a rollback

**Harm:** broken promise. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. On a busy host with a failure timeout of 2 s, a worker's connection to the leader was half-closed.
The worker joined again 65 ms after the leader had given it up, and its job loaded again.

**Cause.** After a close, the leader waited two fifths of the failure timeout. A worker that does not hear of the close dials only once it has
noticed the silence and its random delay has passed. That took up to 0.7 of those 0.8 s. With 800 workers and the default timeout, heartbeats are
rarer and it takes up to 2.2 s of 2 s, so the worker could be late on an idle host too.

**Fix.** The leader waits for as long as a worker may need to notice, and a quarter of the failure timeout more. It does not wait for the whole
timeout, since a dead worker whose port gives no answer holds its job up meanwhile.

**Test.** `a_close_that_the_worker_does_not_hear_of_costs_no_attempt_even_where_heartbeats_are_rarest`.

**Cost.** A dead worker whose connection closes, but whose port does not refuse the probe, is given up later: with the default timeout after
2.85 s instead of 2 s, and after up to 3.85 s in a cluster of over 500 workers.
