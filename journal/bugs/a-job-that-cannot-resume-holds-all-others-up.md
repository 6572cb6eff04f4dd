# A paused job that the cluster could not staff held up others for which the live workers were enough

**Harm:** hang. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading, and then shown in the state machines. A job has lost too many workers for good, or needs one that stays bad, and keeps the rest.
A younger job that needed those waited for ever, even if the store had all that they held. It also kept its turn, so smaller jobs behind it waited beside idle workers.

**Cause.** A job gave its workers up only to an older one, or after its members' own troubles to a queued one. Other jobs counted them as workers that would soon be free.

**Fix.** A job is *stranded* once it has got no further for 24 failure timeouts since it paused, and other jobs' workers would not help it. It then lets its members go if another job waits
and the store has its newest checkpoint. Otherwise they count as gone: a queued job starts without them if its `--min-workers` allows, and else it lets others pass and names the paused job.
A younger paused job that needs them lets others pass too.

**Test.** `a_job_that_the_cluster_has_long_been_too_small_for_gives_its_workers_up_if_that_costs_no_superstep`, `a_queued_job_gets_the_workers_of_a_long_paused_one`,
`a_paused_job_gets_the_workers_of_an_older_one_that_has_long_been_paused` and `a_job_that_keeps_trying_a_bad_worker_gives_way_to_a_younger_paused_job`.

**Cost.** A job that has given way reads its graph and its checkpoint from the store again, and may have to wait for the younger job's end. A job whose members alone have its newest checkpoint
still keeps them from others.
