# A younger job took the only worker to which leavers could have handed their checkpoint

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the promises.

**How it showed.** Found during the fixes. Both members of a job got SIGTERM while the store was slow, and a new worker joined 2 s later. A queued job started on it at once. The leavers then had nobody to give
their states to, and the older job went from superstep 3,975 back to 0.

**Cause.** A job made its claim on free workers only once its attempt was failing or over. While it waited for the store to take its leavers' checkpoint, it counted as sound.

**Fix.** During that wait the job holds the queue back. It also keeps the free workers that would take the states over from younger jobs, whether those are queued, paused or recovering.

**Test.** `leavers_hand_their_checkpoint_to_a_worker_that_a_younger_job_wants`.

**Cost.** Younger jobs may wait for a free worker for as long as the older one waits for the store, which is 15 s at most.
