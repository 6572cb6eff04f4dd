# A stalled job gave its workers to the queue although they had a newer checkpoint than they had reported

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in one of 3,100 runs of the simulator with four jobs that compete for workers (`--crowd`). The store has the checkpoint of superstep 6, and
the members take their last one, of superstep 7, on their peers. Three attempts then break down before they have resumed. The job lets a queued one go first, and later redoes a superstep.

**Cause.** The job took the superstep that it had been shown to reach for the newest checkpoint that its members could have.

**Fix.** Until they have resumed, it allows for one more.

**Test.** `a_job_that_has_stalled_lets_the_queue_pass_and_keeps_its_newest_checkpoint`, and `four_jobs_that_compete_for_workers_all_end` in the simulator.

**Cost.** Such a job keeps its workers from the queue in a few more cases.
