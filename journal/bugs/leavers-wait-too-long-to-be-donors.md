# Leavers that have the only copies can wait too long to be donors

**Harm:** starting over. **Status:** open. **Found by:** a tester of the core.

**How it showed.** While a job read lost partitions from a slow store, an owner and its holder got SIGTERM. A copy of their states took 5.5 seconds. They waited for the load, began a move, and became donors too late. The job went from superstep 200 to 0. The answer is right.

**Cause.** The job waits up to 15 seconds for an attempt that is loading, and a new leader begins that wait anew. [A slow move](move-uses-up-the-notice.md) uses the notice up likewise.

**Fix.** None has been tried. Seating donors earlier would throw away loads that are about to end.

**Test.** `leavers_that_have_the_only_copies_become_donors_in_time_while_the_job_loads` is expected to fail.

**Cost.** None.
