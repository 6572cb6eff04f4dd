# A broken link in the place of a log entry or of a published part was taken for an outage

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A coordinator tried for ever to list such a log, and clients said only that none answered. `wait` tried for 90 s to check such an output.

**Cause.** A listing refuses a broken link, and both callers tried again after any error of a listing.

**Fix.** If the log's listing is refused, the scrub reads each position, and so finds the entry missing. An output folder that cannot be listed is reported at once.

**Test.** `a_broken_link_in_the_place_of_a_part_or_of_an_entry_is_not_waited_for`.

**Cost.** None.
