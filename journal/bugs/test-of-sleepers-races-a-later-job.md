# The test of a whole attempt that wakes sometimes let its later job end first

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. On an idle machine, `a_whole_attempt_that_wakes_after_success_touches_neither_that_output_nor_a_later_one` found parts in the reused folder. They were the later job's own.

**Cause.** The test moved both jobs on until the sleepers had logged that they cannot write, which took them three to four seconds. The later job's 1,000 supersteps could take less. The sleepers also had to reach their end before their workers held them for want of a leader.

**Fix.** The later job stands still, and only the links between the sleepers are let through until they have tried. Stopping it once a status showed superstep 750 only made the failure rarer, since a status can be late. The sleepers' executors wake before their workers. The assertions are unchanged.

**Test.** The same test.

**Cost.** None.
