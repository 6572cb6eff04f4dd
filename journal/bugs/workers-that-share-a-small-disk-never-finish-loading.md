# Two workers that share a very small scratch disk may try to load for ever

**Harm:** a job that stays paused. **Status:** open. **Found by:** a developer, in a test on a busy machine.

**How it showed.** Two workers with 72 MiB of memory shared a disk of 4 MiB. In some runs, one could not spill its pages while loading and was called unfit. Each later attempt ended in the same way.

**Cause.** It is not established. Each member is admitted as if the disk's free space were its own. When pages do not fit, `SpoolEvictor` evicts only that member's spools, and does not wait for the others as the `Warden` does.

**Test.** `a_job_whose_messages_outgrow_the_scratch_disks_fails_and_says_so` did not finish in two of five runs. No test fails every time.
