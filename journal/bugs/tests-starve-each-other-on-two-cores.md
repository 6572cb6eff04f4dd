# On two cores the fault tests ran so many clusters at once that they starved

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. On two cores of a busy host, 7 of the first 16 end-to-end tests failed. Workers were silent for a whole failure timeout, and the S3 server gave no answer in 6 s.

**Cause.** Eight tests ran at once, and most of them run all their cases at once, each on a cluster of its own. About 90 threads waited for the two cores. With four tests at once, 8 of about 70 still failed. The test with 101 workers also starved the three beside it for five minutes.

**Fix.** A test runs at most one case for each core at a time, and on fewer than four cores `scripts/test` and CI run two tests for each. On fewer than 16 it runs the three tests with the most workers alone. No case's limits, timing or workload has changed. At first one had: `nobody_is_evicted_from_a_saturated_core` started its 24 spinning threads as cases, on one core, and so had only one. It now starts them itself.

**Test.** The end-to-end tests, on two cores.

**Cost.** On a small machine the tests whose cases only wait take longer.
