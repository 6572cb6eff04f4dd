# A job from the queue can take an evicted worker whose copies another job still needs

**Harm:** starting over. **Status:** open.

**How it showed.** Found during the fixes. In one of 30,000 runs of the simulator a worker was evicted just as its holder froze. A queued job took it at once, which ended its executor. The holder came back only as a new member, and the job started over.

**Cause.** A worker in reserve counts as free, and ends its executor when another job takes it.

**Fix.** None has been tried. A job could keep the queue from its reserves until its members have made the copies again, for a bounded time.

**Test.** `a_job_in_the_queue_does_not_take_an_evicted_worker_before_the_copies_are_made_again` is expected to fail.

**Cost.** None.
