# An outage in which a job could not have run used up its wait for a checkpoint

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Six workers reached the leader, but not each other, for longer than their job had worked. The job needed two of them, so it could not run. It still gave up its protected checkpoint
for an attempt from superstep 0, whose members could not link either. No process and no disk was lost. An outage of 15 s cost nothing.

In a second case, a restore failed once, and then all workers were down for longer than the job had worked. They returned with their disks in two waves, 8 s apart, and the first two started from superstep 0 at once.
After a short pause, or without the failed restore, the job waited for the others. The guarantees say that time in which a job could not have run does not count.

**Cause.** The waits for the holders and for a file in the store advanced for as long as a checkpoint was being read again, even through a pause.
And the wait for holders that were cut off ended in a choice that abandoned the checkpoint, before any attempt had shown that the other workers could run.

**Fix.** The time after a failed restore counts only while the job has enough workers. And after an attempt that has failed to link, the job does not give its protected checkpoint up for holders that are cut off.
It tries that checkpoint with them as sources. The usual wait begins once members have linked and still cannot read it.

**Test.** The last two tests in `machines/waits.rs`, and on real processes `audit/aimed/test_long_outages.py`.

**Cost.** If more holders are cut off for good than the checkpoint survives, the job takes one more attempt before it goes further back.
