# One kill and restart failed a job whose messages fitted the scratch disks of its whole team

**Harm:** starting over, or a hang. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Found during the fixes. A job's messages fitted the scratch disks of three workers, but not of two. One worker was killed, and was back 3 s later. No later attempt had all three. The job failed with "the job's messages outgrew the scratch disks", or went on trying pairs.

**Cause.** The overflow of the short team evicted a sound worker, whose seat the returning worker then took. Evicted workers were taken only if there was no team without them, and only as their bars ended, one at a time. Once the job had advanced a superstep, it also counted the evicted worker as one that it could not expect, and so took the short team for a whole one.

**Fix.** A bar for an overflow records the size of the team, and does not keep its worker out of a larger one. The same holds for a worker that has said it is unfit, as one with a full disk does, if there is no team without it. The job stops expecting a worker only if that one overflowed in a whole team, and expects it again once it has advanced with it.

**Test.** `workers_that_lacked_room_in_a_short_worker_set_are_taken_again_once_it_can_be_whole`, `a_job_still_waits_for_its_whole_worker_set_if_it_has_advanced_since_a_short_one_overflowed` and `a_job_waits_for_a_lost_worker_that_once_overflowed_and_has_served_it_since`.

**Cost.** A worker whose disk really is too small costs one more attempt each time that the team can grow.
