# A worker that a checkup had borrowed left with the only copies of a checkpoint

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Found during the fixes. A kill had paused a job, and the store had no checkpoint. While `doctor` tried the survivors over slow links, the lost worker's holder got SIGTERM. It served the checkup until its time was up, and the job went from superstep 762 to 0.

**Cause.** A job neither begins an attempt nor salvages while a checkup has any of its workers, and nothing ended the checkup.

**Fix.** A job that needs its leavers recalls the members and reserves that it has lent. The checkup then fails at once, and says why.

**Test.** `leavers_that_a_checkup_has_borrowed_still_hand_the_checkpoint_on` and `the_last_member_saves_the_checkpoint_although_a_checkup_has_borrowed_it`.

**Cost.** That checkup must be run again. The hand-over begins one log entry later than without it.
