# A worker that had been given notice left with the only copies when its job had to pause

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Found during the fixes. One of three workers got SIGTERM, and 20 ms later another was killed. The job paused for lack of workers, and the
first exited 8 ms later with states that nobody else had. When both were back, the job went from superstep 300 to 0.

**Cause.** A worker that had notice exited as soon as it was halted, and a job halts its members for reasons that say nothing of what they hold. Also, leavers
were seated for a recovery only if the job had a team without them.

**Fix.** A halt no longer sends a worker away. It exits when its leader gives it no duty, when its executor fails, or when its time is up. A paused job dismisses
its leavers once the pause is logged, unless they may have the only copies of a checkpoint that the store lacks. They are then donors in one more attempt,
whose owners need not be enough to compute, since it runs no superstep. The same holds for a notice that comes during a pause, and for leavers in reserve.
There is no such attempt while a silent worker may have a part that it would lack, since its members would give the checkpoint up. In that case, and if no other worker is left,
the members [salvage](a-younger-job-yields-its-only-checkpoint.md) the checkpoint, for as long as the job would wait for the store before a pause.

At first a halted worker still exited at its notice if storage had refused it or it had run out of room, and one that had just been dismissed could be seated as a donor.
The simulator found both in one run.

The fix also failed under a new leader, as a tester of the fix found. For a failure timeout that leader expects every member, even one that left long ago. It counted on that member's
states, and dismissed the leaver that had their only copies. A member that is out of touch now counts as gone when the job asks whether it needs its leavers.
The owners of the last attempt could also [pass their memory limit](an-heir-passes-its-memory-limit.md).

The simulator used to excuse every leaver that had been halted. It now excuses only those that a paused job can spare or that have no heir. It allows
fewer owners than `--min-workers` only in an attempt that runs no superstep, and that seats a reserve or a donor with notice.

**Test.** `a_worker_that_storage_has_refused_hands_on_when_its_notice_comes_in_a_pause`,
`a_leaver_hands_on_after_a_loss_although_the_job_must_pause`, `workers_whose_notices_come_in_a_pause_go_one_after_another_and_leave_the_checkpoint`,
`a_leaver_hands_on_under_the_new_leader_of_a_job_that_has_long_been_paused`,
`a_leaver_hands_on_if_a_loss_pauses_the_job_before_its_move_has_resumed`, `the_last_members_of_a_paused_job_save_its_checkpoint_before_they_leave` and
`a_paused_job_does_not_give_up_what_silent_members_have_for_the_sake_of_a_leaver`.

**Cost.** Such a pause raises `attempt` by one more, and a paused job may keep a spare that has taken its states. If the owners lack the memory to compute, one more attempt is needed
to find that out. A leaver of a job that must pause stays for up to 18 s while the log is out of reach. No format has changed.
