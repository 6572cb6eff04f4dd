# Members that shared their cores were slow to report an outage

**Harm:** broken promise. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. When all links between 64 workers on four cores were cut, the job noticed after 5.1 to 8.6 s, with a failure timeout of 5 s. With 16 workers and 8 busy loops on one core it took 7.9 s, and with workers of the lowest priority beside busy loops 46 s.

**Cause.** Each member [used 0.1 s of processor time](tests-of-relays-starve.md) before it gave a link up, and all began on the same core. So the delay grew with the number of members, and had no bound.

**Fix.** The members of a job together use at most 0.4 s of each core, where a quota counts as so many cores. Each begins on the core that it is on. The same cases now took 5.0 to 5.1 s, and 5.8 s. No member waits for its share for longer than 10 s.

**Test.** `a_hundred_members_on_one_core_do_not_hold_up_each_others_complaints_for_long` and `a_member_that_gets_almost_no_processor_time_still_gives_a_link_up`.

**Cost.** In a job with over four members for each core of a machine, a peer that only waits for a core gets less time to answer.
