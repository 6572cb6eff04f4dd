# `wait` on a mistyped store never ended, and printed nothing

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** `lockstep wait JOB --store` with a folder that did not exist was still running, without a word, after 100 s.

**Cause.** `wait` has no limit on its patience, and a client told its trouble only when that ended.

**Fix.** `wait` gives up after 15 s on a store that answers and has never shown it a log or a leader. Every call says what it waits for after 4 s, and then once a minute.

**Test.** `wait_says_why_it_waits_and_gives_up_on_a_store_that_no_cluster_has_used`.

**Cost.** None.
