# Members that got SIGTERM during a long write neither saved the last checkpoint nor handed it on in time

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** An owner and its holder got SIGTERM just after the last superstep, and their parts took over 15 seconds to write. The job went from superstep 380 back to 200, with two spares or without.

**Cause.** The job gave writers all of its 15 seconds, which left donors only three. Without spares, the last upload was still being put off for the output's sake, and [no salvage followed the wait](a-new-leader-lets-the-last-leaver-go-unsaved.md).

**Fix.** If the writers may have the only copies and other workers could take them, the job waits for 7 seconds, or for an upload that will end in time. Without such workers it still waits for 15, and then salvages in the three that are left.

**Test.** `members_that_get_notice_while_they_write_hand_the_last_checkpoint_on_in_time_or_save_it`

**Cost.** Such writers that would have finished after 7 to 15 seconds now cost one more attempt, which redoes no superstep.
