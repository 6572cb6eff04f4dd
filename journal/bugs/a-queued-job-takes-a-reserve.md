# A job from the queue could take an evicted worker whose copies another job still needed

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes. In one of 30,000 runs of the simulator a worker was evicted just as its holder froze. A queued job took it at once, which ended its executor. The holder came back only as a new member, and the job started over.

**Cause.** A worker in reserve counted as free, and ends its executor when another job takes it. Even if none did, it was trusted only beside a member of the attempt that it had missed, and here that attempt's only member was gone.

**Fix.** Other jobs do not see a reserve as free until the members compute again, or for twelve failure timeouts beyond the time that the job took to load. A checkup may still borrow it. An older job that is paused may take it, since the younger would otherwise have to yield all of its members. A reserve that has missed only one attempt is recalled even if none of that attempt's members is left.

**Test.** `a_job_in_the_queue_takes_an_evicted_worker_and_leaves_its_segments` and `an_evicted_worker_gives_the_checkpoint_when_the_only_other_member_is_lost`.

**Cost.** A queued job gets an evicted worker later, by the time of the other job's recovery.
