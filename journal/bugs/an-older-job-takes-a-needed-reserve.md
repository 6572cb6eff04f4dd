# An older paused job took a worker that alone had part of a younger job's checkpoint

**Harm:** starting over. **Status:** fixed. **Found by:** a developer, while fixing another bug.

**How it showed.** Found during the fixes, by reading, and then shown on the state machines. A job evicts a worker, which stays in reserve, and loses the other keeper of some states before the copies are made again.
It pauses. An older paused job takes the reserve at once, which ends its executor, and the younger job goes back to the store's checkpoint or to its start.

**Cause.** An older paused job was exempt from the wait for another job's reserves, and that wait also ran out for a job that was paused and so could not make its copies again.
Only members [salvage](a-younger-job-yields-its-only-checkpoint.md) a checkpoint, and a paused job had no way to make a member of a reserve.

**Fix.** An older paused job waits for [reserves](../../crates/control/src/job/placement/reserves.rs) as any other does. It gets those of a paused job only by making that job yield.
Once another job lacks workers, a paused job that may need its reserves has one more attempt, in which they are donors. They are members from then on, so they are kept and they save as the others do.
If a holder is silent, this waits until the job is about to yield, since the attempt would give up a checkpoint that it lacks part of.

Donors need an owner, so that alone did not help a job that had no member left. Its reserves become the owners. If they are too few to compute, the entry that begins the attempt also pauses it.

At first a reserve was still let go after its 12 failure timeouts, and a tester of the fix showed that a running job which lost a worker then took it. A paused job now keeps a reserve that it needs for as long as it would keep a member.

**Test.** `a_paused_job_keeps_its_checkpoint_when_a_younger_job_loses_a_worker`, `an_older_job_takes_an_evicted_worker_at_once_and_the_younger_keeps_its_checkpoint`, `a_paused_job_keeps_its_checkpoint_when_an_older_job_takes_the_worker_that_it_has_evicted`,
`a_paused_job_that_has_no_member_left_saves_what_other_workers_have` and `a_job_that_has_long_been_paused_keeps_its_checkpoint_beside_a_job_in_the_queue` (machines).

**Cost.** The older job waits for the reserve of a job that is not paused, for twelve failure timeouts and that job's loading time at most. A paused job has one more attempt, and yields all of its workers where
the older job may have needed only the reserve. If members that it needs are still silent by then, their return comes too late. No format changes.
