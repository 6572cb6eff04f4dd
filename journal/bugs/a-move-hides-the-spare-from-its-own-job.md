# A move that was being logged hid the spare from its own job, so that one loss paused it

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. A member had notice, and a spare was to take its place. While that move was being synced to the log, another member was killed. The job paused
for want of workers although the spare was idle. The leaver went with the only copies, and the job started from superstep 0.

**Cause.** [An earlier fix](a-further-notice-spoils-a-move-that-is-being-logged.md) kept the newcomers of such a move from other jobs. It took them from the free workers before the job looked there for a new team of its own.

**Fix.** A job whose attempt is over looks for its team first, and takes the move's newcomers afterwards.

**Test.** `a_job_that_loses_a_member_while_its_move_is_being_logged_still_counts_on_the_spare` (machines).

**Cost.** None.
