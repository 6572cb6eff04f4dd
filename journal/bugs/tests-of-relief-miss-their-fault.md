# The tests of relief did not slow their worker down on an overloaded host

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** With five times as many busy threads as cores, `a_worker_that_has_recovered_its_speed_gets_its_partitions_back` never saw its worker relieved in one run of four.

**Cause.** The tests stop a worker for 8 ms in every 10. A thread stops only when it next has a core, so on such a host SIGCONT often came first, and the worker was no slower than the others.

**Fix.** The pause begins when the threads have stopped, and grows with the time for which they ran. The long test of relief then needed more than one wait allows, so it waits for 20 supersteps at a time.

**Test.** The same tests.

**Cost.** None.
