# A crash that is its machine's fault fails a job in its first minute

**Harm:** starting over. **Status:** open. **Found by:** the review that listed the known bugs.

**How it shows.** Bad memory makes a user's program crash or panic on one machine. The job fails, if it has worked for less than a minute or has no checkpoint, although other machines could have run it.

**Cause.** The leader sees just what it would see of a bug in the program. P101 promises that such a job fails on its first attempt, and only a second attempt could tell the two apart.

**Fix.** None can keep both promises. Trying every segmentation fault elsewhere [was built and taken back](one-machines-hardware-fault-fails-the-job.md), because it broke P101.
A job with more to lose does get a second try.

**Test.** `a_crash_that_is_its_machines_fault_does_not_fail_a_job_in_its_first_minute`, which is expected to fail.

**Cost.** None.
