# A member that only waited for a core was accused of silence

**Harm:** broken promise. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** With 24 copies and 8 busy loops on two cores, `a_relay_that_waits_for_a_silent_member_is_not_blamed_for_it` failed once in 72 runs, and `a_relay_that_stops_reading_for_longer_than_the_timeout_neither_blames_nor_is_blamed` failed 11 times.

**Cause.** In the first, one member left after three seconds, before the others' clocks had reached their timeout, and was then rightly named. In the second, the kernel's figures showed that the accused member's threads had waited for a core for 1 to 3 s, often with a link's lock held. The accuser's clock stands still while the accuser does not run, which was meant to even that out. But the scheduler runs a thread that mostly sleeps far sooner than a busy one, so the clock of a member that only waited for its peer hardly stood still at all.

**Fix.** The member of the first test stays until the others have returned. A member now gives a link up only after it has used 0.1 s of processor time itself and still heard nothing. It cannot get that much before the other threads on its cores have had their turns. Using it on one core only made the failure rarer, because one of the two cores had up to nine times as many threads waiting as the other. So it takes a part on each core that it may use. Side by side on two cores, with 32 copies and 12 busy loops, the second test failed 9 of 48 runs without this and none of 48 with it.

**Test.** `a_member_that_waits_for_a_core_while_it_holds_a_link_is_not_accused_of_silence` and `a_link_whose_making_waits_for_a_core_is_not_given_up`. With ten or more threads waiting for each of 32 cores, the tests of links passed 16 runs of 16 with twelve at once, as `scripts/test` runs them. With 32 at once the second test of relays still failed 4 of 16, which had [another cause](tests-of-links-freeze-each-other.md).

**Cost.** A link that has really failed is given up 0.1 s later, and later still on overloaded cores. At first that [grew with the number of members](outage-makes-members-queue-for-cores.md).
