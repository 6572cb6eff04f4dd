# Workers never followed a coordinator again once their store had been restored or emptied

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Workers that had seen term 3 silently ignored the leader of term 1 of a new store. Jobs stayed queued with "the cluster has no workers".

**Cause.** A worker obeyed only the highest term that it had ever seen, whichever log had numbered it.

**Fix.** A worker that has no sure leader, and hears one that it may not obey, looks in the store for that leader's last entry and for the last one that it knew. If only the former is there, it warns, drops its work and joins afresh.

**Test.** `workers_drop_their_job_and_join_a_new_store_whatever_terms_they_have_seen`.

**Cost.** The protocol changes. A worker without a leader makes two reads in each failure timeout for a deposed leader that still talks to it.
