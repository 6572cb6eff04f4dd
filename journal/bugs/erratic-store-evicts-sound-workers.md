# A store that was slow for everybody got sound workers evicted

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of wide clusters.

**How it showed.** One request in three took 15 s. Workers with three slow requests in a row were evicted as unable to reach the store, and the job rolled back.

**Cause.** The only proof that the store was sound was the leader's own contact with it, under another prefix.

**Fix.** Nobody is accused while an eighth of the members have lately had silences that ended.

**Test.** `a_run_of_bad_luck_with_an_erratic_store_costs_no_worker_but_one_that_stays_cut_off_goes`.

**Cost.** A worker that is really cut off stays until the store has been steady for 12 failure timeouts.
