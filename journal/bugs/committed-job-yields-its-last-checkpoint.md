# A committed job gave its last checkpoint up with its workers, and then started over for a lost part

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator, with `--lost-parts` and seed 1825006190. The guarantees admitted it.

**How it showed.** A job's output held its publication up for a minute, so its workers went to a job in the queue. One of its parts was lost, and it went back to superstep 0.
On real processes such a job went back from 400 to the store's checkpoint of 295.

**Cause.** A paused job salvages its checkpoint before it yields. A committed job yielded at once, and its last checkpoint was usually only on its workers.

**Fix.** A committed job now halts its members and salvages in the same way. It goes on trying to publish meanwhile, and waits for the salvage only to yield.
It makes no hand-over from a member that cannot save, so the salvage then needs that member's holder.

**Test.** `a_committed_job_gives_its_workers_up_and_they_keep_its_last_checkpoint` and `a_committed_job_whose_members_cannot_save_still_publishes_or_gives_them_up` (machines).
The simulator now lets a job log saved files once it has been committed for nearly a minute.

**Cost.** The next job also waits for that upload, or for 24 failure timeouts if the members cannot make it.
