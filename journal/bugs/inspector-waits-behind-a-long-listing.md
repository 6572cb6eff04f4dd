# The listing of one job's input waited for the whole of another job's

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. Any two inspectors of over 64 MiB ran one after the other. So one long listing could hold up the start of another job, or the check before its commit.

**Cause.** Large inspectors took turns so that their limits on memory did not add up, however little they took.

**Fix.** Those without the turn share a pool of a quarter of the limit, and are stopped only while that is used up.

**Test.** `a_large_inspector_waits_for_another_only_if_the_pool_has_no_room_for_it`.

**Cost.** A coordinator's inspectors may take a quarter more memory together, which is 1 GiB at most.
