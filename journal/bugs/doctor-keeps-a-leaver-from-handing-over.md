# A worker that a checkup had borrowed left with the only copies of a checkpoint

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Found during the fixes. A kill had paused a job, and the store had no checkpoint. While `doctor` tried the survivors over slow links, the lost worker's holder got SIGTERM. It served the checkup until its time was up, and the job went from superstep 762 to 0.

**Cause.** A job neither begins an attempt nor salvages while a checkup has any of its workers, and nothing ended the checkup.

**Fix.** A job that needs its leavers recalls the members and reserves that it has lent. The checkup then fails at once, and says why.

**Test.** `a_checkup_gives_borrowed_workers_back_only_if_a_leaver_must_hand_on` and `a_checkup_gives_the_last_member_back_in_time_to_save_the_checkpoint`.

**Cost.** That checkup must be run again. The hand-over begins one log entry later than without it.
