# A wait for a core passed for slowness, and sound workers left

**Harm:** time, and workers that no fault had hit. **Status:** fixed for the supersteps. **Found by:** `a_job_outlives_a_worker_and_a_whole_machine`, at a load of 130 on 32 cores.

**How it showed.** The two workers with two threads were called 6, 17 and then 58 times as slow as the others. They lost their shares, and the job ended with five workers in place of seven.

**Cause.** A member's time was that on the clock. In a small superstep on crowded cores, that is almost all waiting for the scheduler, and a worker that must wake a second thread waits several times.

**Fix.** Members report how long their computing threads ran, and how long they waited for a core. If the median member has waited half as long as it ran, those waits are left out of
each member's time and of the others' waits for it, down to the usual time.

We did not leave every wait out. A machine that shares its cores with another program, while the others do not, is slow in earnest, and a smaller share helps the job.

**Tests.** `a_worker_that_waits_longest_for_a_core_keeps_its_share_where_most_wait_and_is_relieved_where_they_do_not` and `a_worker_whose_core_is_slow_is_relieved_although_all_wait_for_cores`.

**Cost.** Each computing thread reads one small file of `/proc` at most ten times a second, when it is woken for its clock anyway. This was not timed. Where all cores are crowded, a machine that is more crowded than the rest keeps its share.
