# Two paused jobs waited for good if the older needed a worker that it had evicted and the younger held

**Harm:** hang. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in one of 5,000 runs of the simulator: `lockstep-sim --trace 952004032`. A job evicts one of its two workers for a broken
link, and a younger job takes that worker. Each job has too little memory on its one worker, and pauses. The link heals, but both are still paused 200 s later,
and the older says that the worker "will be tried again". The same happened if the older job had run out of memory, and the younger held a worker of the team that had fitted.

**Cause.** A younger job that is paused yields only to an older one that could resume with its workers. That question had its own way of choosing a team, which left out
evicted workers that had served their time, and did not fall back to the team that had fitted.

**Fix.** The question is put to the code that chooses the real team, with the other jobs' workers taken for free. A job that has yielded has nothing more to yield until it has
resumed and been paused again, so a worker that stays bad cannot cost it one checkpoint after another.

**Test.** `a_paused_job_gets_the_worker_that_it_has_evicted_back_from_a_younger_paused_job` and
`a_job_that_is_paused_for_memory_gets_the_workers_that_fitted_back_from_a_younger_paused_job`. They are directed tests of the state machines, and replace the one that ran the seed.

**Cost.** The younger job goes back to the store's checkpoint, for a try that may fail. Queued jobs wait while the older job waits for such a worker.
