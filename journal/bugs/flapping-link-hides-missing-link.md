# A link that could not be made was waited for without end while another one flapped

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Two workers could not reach each other, and their connections to a third were reset every few seconds. The job stayed in `loading`.

**Cause.** Each new connection began the wait for the missing links again, even if it only replaced another.

**Fix.** Only a link's first connection does so.

**Test.** `connections_that_keep_being_replaced_do_not_prolong_the_wait_for_a_missing_link`.

**Cost.** None.
