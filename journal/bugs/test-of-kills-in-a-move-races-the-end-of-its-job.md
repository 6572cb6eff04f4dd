# The test of kills during a move raced the end of its job

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. `a_process_that_is_killed_at_any_point_of_a_move_costs_no_more_than_a_rollback` failed in one of three runs. The leader was killed, and the job ended with the leaver still a member.

**Cause.** A leaver used to exit when it lost its leader, and [now waits for a standby](a-halt-sends-a-needed-leaver-away.md). The rest of the job took 55 ms, so it could rightly end before the new leader had moved anything.

**Fix.** After a kill of the leader, the test holds the job back until it runs without the leaver. Its assertions are the same.

**Test.** The same test.

**Cost.** None.
