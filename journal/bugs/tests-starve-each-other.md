# Fault tests starved each other when the host gave CI only part of its cores

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. With 32 tests at once, while the host withheld about 40% of the processor time, 49 end-to-end tests failed. With 12 at once, 46 of those passed. One of the rest was [wrong](tests-that-were-loosened.md). The other two failed in the same three seconds, in which their proxies let no link be made.

**Cause.** The test runner starts one test for each core, but a fault test runs dozens of processes, and its proxies run in the test's own process. A member also gave up a link that was not made in time, although whoever was making it [only waited for a core](tests-of-relays-starve.md).

**Fix.** `scripts/test` runs twelve tests at once at most, and CI runs eight. A member gives a missing link up only once the threads on its cores have had their turns. No test's limits, timing or workload has changed. A host that keeps a whole process from running for a failure timeout deals a real fault, which a test that counts attempts still reports.

**Test.** `a_link_whose_making_waits_for_a_core_is_not_given_up`.

**Cost.** The tests take longer on a large machine.
