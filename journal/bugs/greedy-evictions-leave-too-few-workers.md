# A job stayed paused because it evicted four workers for broken links where three would do

**Harm:** hang. **Status:** fixed. **Found by:** the simulator, with seed 1880014159.

**How it showed.** Two of six workers were cut off for good, and a third could not reach two of the rest. The job needed three workers, and three could reach each other. It never tried those together, but paused and tried the same broken teams again and again.

**Cause.** The leader evicts a vertex cover of the broken links, which it chose greedily. That cover had four workers, two of them sound. Further attempts found the same links broken, and so led to the same cover.

**Fix.** The leader searches for a smaller cover of up to eight workers, and keeps the greedy one if there is none. Larger covers, and those of whole machines, are still chosen greedily.

**Test.** `three_members_go_where_the_greedy_choice_takes_four` and `a_job_that_needs_half_of_its_workers_finds_the_only_three_that_reach_each_other`.

**Cost.** A verdict on broken links passes over them at most about a thousand more times.
