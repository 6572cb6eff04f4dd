# `verify-shares` accepted an output whose parts held the ranks of different updates

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. After a [close call](tight-tolerance-stops-by-the-number-of-workers.md), one share matched one update and
another the next. `verify` without `--share` rejected that output.

**Cause.** Each share chose among the right answers alone, and its summary did not say which it had matched.

**Fix.** A summary lists all answers that its share matches, and `verify-shares` demands one that is in every list.

**Test.** `after_a_close_call_all_shares_must_hold_the_ranks_of_one_update`.

**Cost.** After a close call every share computes each right answer. Summaries have a new field.
