# A crash that is its machine's fault fails a job in its first minute

**Harm:** starting over. **Status:** fixed. **Found by:** the review that listed the known bugs.

**How it shows.** Bad memory makes a user's program crash or panic on one machine. The job fails, if it has worked for less than a minute or has no checkpoint, although other machines could have run it.

**Cause.** The leader sees just what it would see of a bug in the program. P101 promised that such a job fails on its first attempt, and only a second attempt could tell the two apart.

**Fix.** No fix can keep both promises, so P101 gave way. Every crash is [tried on other machines](one-machines-hardware-fault-fails-the-job.md), or once more on the only one.
The guard no longer guesses from the signal, the instruction and the address whether the hardware was at fault. A panic or an exception still fails a young job at once: it is nearly always the program's, and a user who is debugging should not wait for a second load.

**Test.** `a_crash_fails_the_job_only_if_it_recurs_on_another_machine` and `a_crash_that_is_its_machines_fault_does_not_fail_a_job_that_has_nothing_to_lose`.

**Cost.** A program that crashes by its own fault takes two or three attempts to fail its job, instead of one.
