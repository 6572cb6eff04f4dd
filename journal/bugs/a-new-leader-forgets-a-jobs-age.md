# A change of leader made a paused or queued job lose the time that it had waited

**Harm:** broken promise. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A job that was paused for 12 s when its leader left reported a `seconds.total` without those seconds.

**Cause.** A new leader began from the job's last entry in the log, and learnt a later age only from members that were still at work.

**Fix.** The new leader asks the store when the job's first entry and its own takeover were written. That proves an age to within a few seconds. If
the coordinators' clocks give an age inside that range, it takes theirs, and otherwise the least that the store proves. The difference counts towards
the state that the job is in.

**Test.** `a_new_leader_knows_how_long_a_job_has_been_paused_or_queued_whatever_its_clock_says`.

**Cost.** Two small requests for each open job at a takeover. If the clocks disagree the age may be up to two seconds short, and if they are less than
three seconds apart it may be out by that difference.
