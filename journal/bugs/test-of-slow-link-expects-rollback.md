# The test of a slow link failed when the slow machine left by a move

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** `a_machine_whose_link_is_slow_is_named_and_left_behind` expected a second attempt, and sometimes found the first.

**Cause.** A slow machine leaves by a move if it can hand over in time, as the documents say. The test allowed only the rollback.

**Fix.** The test also accepts exactly one move with no superstep redone. It asks for the same members as before.

**Test.** The same test.

**Cost.** None.
