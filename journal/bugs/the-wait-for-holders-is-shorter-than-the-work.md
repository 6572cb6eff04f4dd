# A job gave up hours of work after waiting a minute, or not at all

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of checkpoints.

**How it showed.** Workers came back with their disks after 70 s, and the job had started again. It waited even less under a new leader, beside an old disk, after short supersteps had followed long ones, or in an outage of the store. Three timeouts in a restore gave a checkpoint up too.

**Cause.** The wait had a cap of twelve failure timeouts, and its clock ran during outages. The stake was guessed from the latest supersteps, and the log had neither the stake nor the holders.

**Fix.** The wait has no cap, and counts only while the job could run and the store answers. The tally has a timeline of the work, and the log names the workers' checkpoints and their holders whenever the work has grown by a quarter. A checkpoint that cannot be read is tried for as long, and so are workers of the job's build.

**Test.** `dead_holders_are_awaited_for_as_long_as_the_work_took_under_any_leader`, `an_outage_of_the_store_does_not_use_up_the_wait`, `a_lone_member_is_awaited_beside_an_old_disk_under_any_leader` and `a_checkpoint_that_cannot_be_read_is_tried_for_as_long_as_its_work_took`. The simulator's `--bad-disks` failed on this before the fix.

**Cost.** If the disks never return, a loss beyond the code costs up to twice the time. A loss within it, or of ephemeral workers, has no wait. A long job logs a few dozen more entries. A new leader [carries the wait on](a-new-leader-begins-the-waits-again.md), but may not know of the last fifth of the work.
