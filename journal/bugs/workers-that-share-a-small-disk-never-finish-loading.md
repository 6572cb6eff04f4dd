# Two workers that shared a very small scratch disk could try to load for ever

**Harm:** a job that stays paused. **Status:** fixed. **Found by:** a developer, in a test on a busy machine.

**How it showed.** Two workers with 72 MiB of memory shared a disk of 4 MiB. In six of twelve runs, one could not spill its pages while loading and was called unfit, again and again.

**Cause.** The other's spools were in the way. A member gave those up for its own pages, but for a sibling's files only once it had planned.

**Fix.** A member watches the disk for as long as it has spools, and a page waits for the siblings as a message does. Twenty runs side by side then ended as they should.

**Test.** `a_job_whose_messages_outgrow_the_scratch_disks_fails_and_says_so`, which did not finish in two of five runs without the fix.

**Cost.** A worker whose disk is really full is called unfit 3 s later.
