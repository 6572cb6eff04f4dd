# Each record whose length was damaged stalled its link eight times as long as the one before

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The first such record cost a quarter of the failure timeout, the second twice the timeout and the third
sixteen times, unless enough pings had arrived to fill the record. Nobody was found unreachable meanwhile.

**Cause.** The [fix for slow links](slow-link-redialled.md) took every record that did not complete for a slow one, and never took the longer
time back.

**Fix.** If the next connection delivers the record in less than half of the time that was too short, the link goes back to that time.

**Test.** `each_record_whose_length_is_damaged_stalls_a_link_no_longer_than_the_first`.

**Cost.** None.
