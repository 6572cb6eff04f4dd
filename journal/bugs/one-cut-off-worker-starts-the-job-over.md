# One worker whose links broke a moment apart started the job over

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Only one peer was waiting for the worker when its links broke. The leader evicted that peer, which ended its
executor. The next attempt made no copies, and then lost the real culprit.

**Cause.** Only members that had given a link up counted as witnesses, and an evicted worker dropped all that it held at once.

**Fix.** A member that misses the same peer is a witness too. A worker that is left out while alive is only halted until the
members have made their copies again. If it is let off meanwhile, it comes back with its executor, in preference to a spare
(`staffing/reserves.rs`).
It is also let off if another member is lost meanwhile.

**Test.** `a_member_that_others_miss_too_goes_although_only_one_was_waiting_for_it` and
`a_worker_that_was_evicted_for_anothers_fault_comes_back_with_what_it_held`

**Cost.** An evicted worker keeps its memory until the job computes again, or another job takes it. A new leader does not know of
such workers, and lets them go.
