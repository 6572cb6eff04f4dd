# `verify --cache` used the answers of another build

**Harm:** wrong verdict. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. A build took the cached answer of any earlier one, although a fix may have changed how the input is read or what the reference computes.

**Cause.** An answer's name held the package's version, which does not change from one commit to the next.

**Fix.** Each build keeps its answers in a folder of its own inside the cache.

**Test.** `verify_takes_no_answer_from_the_cache_that_another_build_has_computed`.

**Cost.** Each build computes its answers once. Those of old builds stay until somebody deletes them.
