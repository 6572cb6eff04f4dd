# The test of short jobs on the default schedule let its job end before the third copy

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. On a busy host, `on_the_default_schedule_paths_and_components_resume_from_an_incremental_checkpoint` found its job of twelve supersteps writing.

**Cause.** The test held the job as soon as a status showed a copy, which it does once one member has ended that copy. The intervals of the others then began only after the pause, so each copy took two pauses and six supersteps.

**Fix.** The test lets the job end one more superstep before it pauses. That left it only a few supersteps to spare, and a pause that was too short would use those up. So the pause now follows from the members' own clocks, which late reports cannot shorten, and the path is long enough for over 20 supersteps, of which the test needs seven. The assertions are unchanged.

**Test.** The same test.

**Cost.** None.

**The tests today.** `on_the_default_schedule_paths_and_components_resume_from_an_incremental_checkpoint` has become `on_the_default_schedule_paths_and_components_resume_from_a_later_checkpoint`.
