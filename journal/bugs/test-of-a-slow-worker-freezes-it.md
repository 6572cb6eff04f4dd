# The test of a slow worker sometimes froze it instead

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. On a busy host, `a_worker_that_stays_slow_is_left_behind` saw its worker given up for silence, and not for slowness.

**Cause.** The test lets the worker run for 2 ms at a time. If it gets no core in a few of those turns, nobody hears it for a second, and by default it is then rightly given up early.

**Fix.** The test's coordinator has the default's longer failure timeout of 5 s without the shorter one. The slowing, the workload and the assertions are unchanged.

**Test.** The same test. It no longer shows that the shorter timeout spares a worker that is only slow, so `a_worker_that_runs_only_in_short_spells_is_never_given_up_for_its_silence` does, with the default range and in simulated time.

**Cost.** None.
