# Fault tests starved each other when the host gave CI only part of its cores

**Harm:** test. **Status:** open.

**How it showed.** Found during the fixes. With 32 tests at once, while the host withheld about 40% of the processor time, 49 end-to-end tests failed. With 12 at once, 46 of those passed. One of the rest was [wrong](tests-that-were-loosened.md). The other two failed in the same three seconds, in which their proxies let no link be made.

**Cause.** The test runner starts one test for each core, but a fault test runs dozens of processes, and its proxies run in the test's own process.

**Fix.** CI runs eight tests at once. No test's limits, timing or workload has changed. That only makes the failure rarer: these tests still depend on their proxies getting a core, and plain `scripts/test` still starts one test for each core.

**Test.** None can show it on demand.

**Cost.** CI takes longer.
