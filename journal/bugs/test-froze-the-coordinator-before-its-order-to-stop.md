# A test could freeze the coordinator before it had told the members to stop

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. On a busy host, `members_that_have_stopped_compute_on_when_their_coordinator_is_frozen` once failed with "the members never stopped".

**Cause.** The test froze the coordinator as soon as the status showed the notice. The orders go out over other connections, and can be later.

**Fix.** A worker logs each order to stop, and the test waits for that line from all three members. Its assertions are the same.

**Test.** That test. The race was seen once, and was not forced.

**Cost.** One more line in a worker's log for each move.
