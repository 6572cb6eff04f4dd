# A worker that got SIGTERM near the end was not let finish its parts

**Harm:** broken promise. **Status:** fixed. **Found by:** the audit, and then the review of `2fdcd74` that listed the bugs.

**How it showed.** Writing took 3 s. The job went on without the worker after a fraction of a second, and all workers wrote their
parts again.

**Cause.** A halted job waited only as long as its attempt had taken to start, which leaves out the writing that a rollback
repeats.

**Fix.** It waits the whole 15 s.

**Test.** `a_worker_that_gets_notice_while_the_job_writes_may_finish_its_parts`

**Cost.** If the writing takes longer than that, the rollback comes up to 15 s later.
