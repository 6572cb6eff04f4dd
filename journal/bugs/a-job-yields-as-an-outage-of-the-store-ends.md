# A paused job gave its only checkpoint up to an older job a moment before restarted workers could join

**Harm:** starting over. **Status:** fixed. **Found by:** the simulator.

**How it showed.** Found during the fixes, in one of 27,000 runs of the simulator with four jobs that compete for workers (`--crowd`, seed 1509013563). The store is down for a minute. Two jobs
each lose a worker, and both workers restart. A tenth of a second after the store is back, the younger job gives its last member to the older, and with it the only checkpoint that it has. The restarted workers join within half a second.

**Cause.** A job yielded once its pause had lasted and no worker had arrived for a while. But a worker that has restarted finds the coordinator through the store, so none can arrive while that is down.

**Fix.** The store must also have answered the coordinator for two failure timeouts.

**Test.** `a_younger_job_does_not_yield_while_an_outage_of_the_store_keeps_restarted_workers_away`

**Cost.** After an outage of the store, an older job waits two failure timeouts longer for a younger one's workers. While the store keeps failing more often than that, it waits for other workers.
