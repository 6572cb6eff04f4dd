# Two paused jobs wait for good if the older needs a worker that it has evicted and the younger holds

**Harm:** hang. **Status:** open.

**How it showed.** Found during the fixes, in one of 5,000 runs of the simulator: `lockstep-sim --trace 952004032`. A job evicts one of its two workers for a broken
link, and a younger job takes that worker. Each job has too little memory on its one worker, and pauses. The link heals, but both are still paused 200 s later,
and the older says that the worker "will be tried again". This has not been shown with real processes.

**Cause.** A younger job that is paused yields only to an older one that could resume with its workers. `Prospects::needs_only_busy_workers` leaves out every
worker that the older job has evicted, even once it has served its time.

**Fix.** None has been tried. What is left to try is to count evicted workers that have served their time, as `could_retry_on_busy_workers` does, when asking whether
a younger job must yield. That must not cost the younger job its checkpoint on the peers again and again for a worker that stays bad.

**Test.** `a_paused_job_gets_the_worker_that_it_has_evicted_back_from_a_younger_paused_job` runs that seed, and is expected to fail.

**Cost.** None.
