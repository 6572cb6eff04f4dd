# A job that had been running was failed for memory after a spare changed its exchange

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Four workers on four machines had little memory to spare. A spare on the first machine replaced one, so the
exchange became relayed, which needs more. The job failed with "the graph does not fit in memory".

**Cause.** Any attempt that ran out of memory could make the job impossible, and the largest footprint of any attempt counted for
ever.

**Fix.** A job that has loaded is not failed for memory. The tally keeps the footprint and the exchange with which the members
last computed. When there is no team by the largest footprint, the job goes back to those, and tries each team that fits them
once, its earlier workers first. Otherwise it pauses. A job still fails if superstep 0 itself outgrows the cluster, or any
superstep does under `lockstep run`, where no worker can join.

**Test.** `a_job_whose_new_exchange_needs_too_much_memory_goes_back_to_the_one_that_fitted` and
`a_job_that_has_loaded_pauses_for_memory_and_tries_its_first_workers_again_when_they_are_back`. The simulator no longer excuses a
failure for memory after a checkpoint.

**Cost.** Two more fields in the log's tally, with defaults. A job that has fallen back keeps that exchange to its end.
