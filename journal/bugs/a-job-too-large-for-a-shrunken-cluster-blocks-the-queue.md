# In a cluster that had shrunk for good, a job with the old `--workers` blocked the queue for ever

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** With one worker left of four, a job with `--workers 4` stayed queued, and so did a job for one worker behind it.

**Cause.** The job was not refused, since the cluster had once been large enough, and it kept its turn although no other job's end could help it.

**Fix.** Once workers have stopped arriving, a job that could not start even on all of them lets younger jobs pass, and its reason says so and what to
change. It has its turn again as soon as workers return. It is not failed, since nothing tells a cluster that has shrunk for good from one in an
outage.

**Test.** `a_job_for_which_the_cluster_has_shrunk_too_far_lets_others_pass_until_the_workers_return`.

**Cost.** When the workers return, the job may have to wait for a younger one that has started meanwhile.
