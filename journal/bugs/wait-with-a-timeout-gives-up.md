# A wait with a timeout gave up in an outage

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** Without a coordinator, `Job.wait(3600)` and `Job.wait(1)` both raised `UnavailableError` after 15 s.

**Cause.** With a timeout, it polled `lockstep status`, which has a patience of its own.

**Fix.** Every wait runs `lockstep wait`, which is stopped at the timeout.

**Test.** `test_a_wait_with_a_timeout_keeps_to_it_and_outlasts_an_outage`.

**Cost.** In an outage, a wait of less than 5 s takes 5 s, since it still tries to learn whether the job has already ended.
