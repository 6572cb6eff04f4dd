# A job whose members all get SIGTERM does not move to the spares

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** The only member of a job with `--checkpoint-every 0` got SIGTERM while three workers were idle, and the job started again from superstep 0. Such a job loses nothing if one member stays.
With checkpoints no superstep is lost, but `attempt` rises, although the guarantees say that it does not.

**Cause.** `Placer::can_move_without` needs a member that stays. The hand-over then aims for a checkpoint and a new attempt, but `goal` gives that up for a job with `--checkpoint-every 0`.

**Fix.** That condition is gone. A worker that has notice serves its files whether or not it is a member, so the spares read the checkpoint from the leavers.

**Test.** `test_the_only_member_of_a_job_without_checkpoints_hands_its_work_to_a_spare`, `members_that_all_get_sigterm_move_to_spares_and_no_superstep_is_redone` and `all_members_leave_by_one_move_if_there_are_spares_for_them`.

**A changed check.** The simulator let no move load partitions, and seed 136 of `--priorities` failed for that. It now allows it if no member stays. Such a departure loaded them before too, but was no move then.

**Cost.** No member stays to keep the partitions, so the spares read them from the store or the input. A job that saves nothing needs a notice that outlasts this.
