# Tests of links froze each other's members, because they shared one process

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. With 32 tests at once and about 18 threads waiting for each core, `a_relay_that_stops_reading_for_longer_than_the_timeout_neither_blames_nor_is_blamed` failed 6 of 12 runs. `a_peer_that_is_only_slow_is_waited_for` and `a_call_that_is_never_answered_leaves_time_for_a_slow_second_one` failed more rarely.

**Cause.** The kernel's stacks showed that the accused member was not [waiting for a core](tests-of-relays-starve.md). It slept for six seconds, in a page fault or on a lock of its own. The fault needed the lock on the process's memory map, for which hundreds of threads of other tests were queueing too, and each of those waited for a core in its turn. So the member really was frozen for longer than the failure timeout of one second, by a fault that the test did not mean to deal.

**Fix.** Six tests with short timeouts run in a process of their own, as an executor does. Their limits, timing, workloads and assertions are unchanged. A longer wait on the slowest core was tried first. It doubled the time to give up a silent peer on such a host, and was dropped.

**Test.** The same tests. Under the same load all tests of links then passed 8 runs of 8.

**Cost.** None.
