# `doctor` cannot check the workers of a paused job while they save its checkpoint

**Harm:** broken promise. **Status:** open. **Found by:** a tester of the fixes to recovery.

**How it showed.** A job had been paused for 25 seconds, on a store that needed minutes for its checkpoint. `lockstep doctor` waited for free workers until its time limit, and exited with 1, although the cluster was sound. Nothing was lost.

**Cause.** [A pause that lasts now salvages the checkpoint](paused-job-stays-one-loss-from-the-start.md), and a checkup borrows no member that is uploading. A worker has one permit for the store at a time, and the checkup needs it too.

**Fix.** The checkup now says which job it waits for, and why. It starts once the upload has ended.
To start sooner, it would have to break the upload off and have it begun again afterwards, which executors cannot do. That has not been tried. The salvage was kept, since a job that starts over is the greater harm.

**Test.** `a_checkup_says_that_it_waits_for_a_salvage_and_starts_after_it`. `a_checkup_borrows_the_workers_of_a_paused_job_that_salvages_to_a_slow_store` is expected to fail.

**Cost.** None.
