# An upgrade starts a job over, and two kinds of notice cost a rollback

**Harm:** starting over, or a needless rollback. **Status:** a limit that the manual states. **Found by:** the review that listed the known bugs.

**How it showed.** A job whose workers have all been upgraded runs again from its input, although it has checkpoints. SIGTERM costs all supersteps since the last checkpoint
if the present one outlasts the notice, or if the worker hears no coordinator for 2 s. The manual gives these as limits, and tests accepted the first two.

**Cause.** No build reads another's checkpoints. A state exists only at a barrier, and is not kept through the next superstep. A worker cannot tell a coordinator's restart from the end of the whole cluster, at which it should exit at once.

**Fix.** None. The first needs a format of checkpoints that builds share, and the second a copy of the state in every superstep. The third would make workers use their whole notice whenever a cluster is stopped.
A job already [waits for its build](new-leader-waits-too-briefly-for-a-build.md) for as long as its work took.

**Test.** `a_job_starts_again_when_all_processes_are_replaced_only_if_they_have_another_build`, `a_notice_costs_a_rollback_only_if_the_present_superstep_outlasts_three_quarters_of_it` and
`a_worker_hands_over_only_if_it_finds_a_leader_within_two_seconds_of_its_notice` assert what the manual says of [upgrades](../../docs/operations.md#upgrading) and [notices](../../docs/spot-machines.md).

**Cost.** None.
