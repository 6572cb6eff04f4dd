# A local cluster refused its own job, because one of its workers was late

**Harm:** a sound job fails. **Status:** fixed. **Found by:** `test_hits_agrees_with_networkx`, in one of four runs on a busy host.

**How it showed.** `run --workers 3` failed with "this cluster has never had more than 2".

**Cause.** A coordinator knew its cluster's size only from the workers that had joined. Once it had led for a failure timeout and nobody had arrived for 5 s, it took that size for final.
`run` gives its job the number of workers that it starts, so a worker that took 5 s longer than the others failed the job. What delayed that worker was not recorded.

**Fix.** A local cluster tells its coordinator how many workers it has started, and the cluster counts as having had those. A late worker is then like one that has left: the job begins
on at least `--min-workers` or waits, and takes the worker in when it comes. Waiting for all of them would let one frozen process hold the job for ever.

**Test.** `a_local_cluster_does_not_refuse_its_job_for_a_worker_that_is_late`.

**Cost.** None.

**A wrong guess.** That test failed again after this fix, and no worker had been late. `test_programs.py` left a connection to the shared cluster of two workers open, so a later test in the same process sent its job there.
Those tests now close their connections, and a fixture fails any test that does not.
