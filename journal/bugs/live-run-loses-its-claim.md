# A `run` whose coordinator had been replaced lost its output to a second job

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The second job found the claim stale, deleted it with the staging, and published its own answer.

**Cause.** The claim named the coordinator's process, although the cluster lasts as long as `run`, which replaces coordinators.

**Fix.** The claim names the coordinator's parent.

**Test.** `a_run_keeps_its_claim_when_its_coordinator_is_replaced`.

**Cost.** None.
