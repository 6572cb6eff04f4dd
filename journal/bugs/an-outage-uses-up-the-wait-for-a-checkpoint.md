# An outage in which a job could not have run uses up its wait for a checkpoint

**Harm:** starting over. **Status:** open. **Found by:** a tester of the core.

**How it showed.** Six workers reached the leader, but not each other, for longer than their job had worked. The job needed two of them, so it could not run. It still gave up its protected checkpoint
for an attempt from superstep 0, whose members could not link either. No process and no disk was lost. An outage of 15 s cost nothing.

In a second case, a restore failed once, and then all workers were down for longer than the job had worked. They returned with their disks in two waves, 8 s apart, and the first two started from superstep 0 at once.
After a short pause, or without the failed restore, the job waited for the others. The guarantees say that time in which a job could not have run does not count.

**Cause.** `Durability::step` advances the wait for the holders while the job waits or `is_rereading`. That flag stays set through a pause, and through attempts that fail to link.
`Durability::choose` then finds the wait used up, and its choice abandons the checkpoint before any attempt has shown that it can compute. The wait for a file in the store is advanced by the same flag.

**Fix.** None yet.

**Test.** The long cases of `test_p301_a_job_keeps_its_checkpoint_while_no_worker_reaches_another` and `test_p181_a_pause_after_a_failed_restore_leaves_the_job_its_wait_for_the_disks` are expected to fail.

**Cost.** None so far.
