# A sound worker was evicted in place of a machine that lost many packets

**Harm:** broken promise. **Status:** fixed. **Found by:** the audit, and then the review of `2fdcd74` that listed the bugs.

**How it showed.** One machine of three lost 45% of its packets. In about one job of four, a worker of another machine was evicted
because it "cannot reach all of its peers".

**Cause.** Retransmissions did show which end of each broken link was at fault. But once two workers of the lossy machine had lost
their links to the same sound one, evicting that one covered both links, and the smallest cover won.

**Fix.** An end that retransmissions show to be at fault goes, and only the other links are left to the cover.
At first that was skipped if the machine had also been found slow, so the same could still happen in a few jobs of a thousand.

**Test.** `a_sound_worker_stays_although_two_workers_of_a_lossy_machine_lose_their_links_to_it` and
`a_sound_worker_stays_although_two_workers_of_a_machine_that_is_both_slow_and_lossy_name_it`. Too few retransmissions were
suspected at first, but the logs had plenty.

**Cost.** None.
