# A job whose own pages fill a shared scratch disk waits instead of failing

**Harm:** time. **Status:** open. **Found by:** `a_job_whose_messages_outgrow_the_scratch_disks_fails_and_says_so`, on an incremental build.

Two workers of 72 MiB share a scratch disk of 4 MiB. If the graph's pages overflow it during the load, each worker is called unfit, and the job pauses and tries again for ever. Its reason rightly says to make room, but a job that can never fit should fail.

Each worker is admitted by the whole disk's room, and only a spill of messages asks whose fault a full disk is. `SpoolEvictor` should ask that too, as `Warden` does. The release build and the one that CI makes get past this test's load, so no test shows it yet.
