# Workers with notice left unsaved if no barrier came in time, as under a new leader

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fixes.

**How it showed.** Found during the fixes. Of a job's two workers, one was killed and the other got SIGTERM, and the leader died. The standby let the leaver go after 0.3 to 1.8 seconds, and the job went back to the store's
checkpoint, which cost about as much computing. Without the takeover, the leaver saved the checkpoint in two runs of three. The answer was right.
A test then showed the same with far more at stake, when all members got SIGTERM and a superstep took longer than the notice.

**Cause.** A paused job salvaged for its leavers only while its wait for them lasted, since it took a wait that was over for a vain try of the store. But that wait is for a checkpoint at the next barrier. None comes while a new leader
expects a dead member, or during a long superstep, and a salvage needs none.

**Fix.** A paused job salvages whenever workers with notice may have the only copies, and lets them go once that is done. It computes nothing meanwhile, so the longer wait wastes no work.

**Test.** `the_last_leaver_saves_the_checkpoint_under_a_new_leader_although_little_is_at_stake`, `the_last_leaver_of_a_paused_job_saves_the_checkpoint_although_a_new_leader_expects_a_dead_member`,
`members_that_all_get_notice_save_their_checkpoint_although_no_barrier_comes_in_time`

**Cost.** If the store is slow or takes no files, the last workers of a job stay for up to their 20 seconds, however little is at stake.
