# A test took a job's first checkpoint for proof that it was running

**Harm:** a test that failed now and then. **Status:** fixed. **Found by:** a developer, in a run of CI under load.

**How it showed.** `on_loopback_anyone_may_look_but_only_the_token_cancels` found its job `loading`, where it demands `running`.

**Cause.** The tests of HTTP waited for a superstep above 0. A worker reports a checkpoint at once and its phase up to 100 ms later, so the status can have the superstep of the first checkpoint while it still says `loading`.

**Fix.** They now also wait for the state. Their demands are the same.

**Test.** The same test.

**Cost.** None.
