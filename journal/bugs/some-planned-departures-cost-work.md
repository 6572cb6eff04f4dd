# An upgrade starts a job over, and two kinds of notice cost a rollback

**Harm:** starting over, or a needless rollback. **Status:** open. **Found by:** the review that listed the known bugs.

**How it showed.** A job whose workers have all been upgraded runs again from its input, although it has checkpoints. SIGTERM costs all supersteps since the last checkpoint
if the present one outlasts the notice, or if the worker hears no coordinator for 2 s. The manual gives these as limits, and tests accepted the first two.

**Cause.** No build reads another's checkpoints. A state exists only at a barrier, and is not kept through the next superstep. A worker cannot tell a coordinator's restart from the end of the whole cluster, at which it should exit at once.

**Fix.** None yet. The first needs a format of checkpoints that builds share, and the second a copy of the state in every superstep. The third would make workers use their whole notice whenever a cluster is stopped.
A job already [waits for its build](new-leader-waits-too-briefly-for-a-build.md) for as long as its work took.

**Test.** `a_job_resumes_from_its_checkpoint_when_all_processes_are_upgraded`, `a_notice_costs_no_earlier_superstep_if_the_present_one_outlasts_it` and `a_worker_hands_over_if_a_coordinator_appears_early_in_its_notice` are expected to fail.

**Cost.** None so far.
