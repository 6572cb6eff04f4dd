# Two tests of relays failed on an overloaded host

**Harm:** test. **Status:** open.

**How it showed.** With 24 copies and 8 busy loops on two cores, `a_relay_that_waits_for_a_silent_member_is_not_blamed_for_it` failed once in 72 runs, and `a_relay_that_stops_reading_for_longer_than_the_timeout_neither_blames_nor_is_blamed` failed 11 times. With 12 copies and 4 loops neither failed in 36.

**Cause.** In the first, one member left after three seconds, before the others' clocks had reached their timeout, and was then rightly named. In the second, the accused member had sent nothing for the whole timeout of one second, as [the journal of links](../links.md) describes.

**Fix.** The member of the first test now stays until the others have returned. The second is unchanged. A thread that waits for a core while it holds a link keeps that link silent, and pings that take no such lock have not been tried.

**Test.** The same tests. The failure of the second cannot be brought about on demand, so no test is marked as expected to fail.

**Cost.** None.
