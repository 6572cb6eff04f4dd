# A lost worker failed a job whose call had fitted

**Harm:** time. **Status:** fixed. **Found by:** a tester who killed one of two workers.

**How it showed.** A Python program that makes a list of four million items ran on two workers of 205 MiB. With one of them killed, the job failed for good: "the call ran out of its worker's 205 MiB of memory".

**Cause.** A call that wanted more than all else in its process was taken not to fit beside any number of partitions. It may lack only a little, which the lost worker's partitions have taken.

**Fix.** Only the first attempt fails for a call's collections. A later one reports them as a need that does not depend on the partitions, so the partitions are dealt anew or the job pauses until it has the workers.

**Test.** `test_a_call_that_has_lost_its_room_with_a_worker_pauses_its_job`.

**Cost.** A call that grows without end pauses a cluster's job that has already lost a worker, and the reason names no vertex.
