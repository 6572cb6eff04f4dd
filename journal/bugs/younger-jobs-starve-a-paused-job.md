# Workers that returned for a paused job went to the jobs queued behind it

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** All workers were restarted. Each alone was too few for the paused job, so a small job took it, and so on for as
long as the queue had any.

**Cause.** A paused job did not hold its place ahead of the queue.

**Fix.** It holds its place while workers are arriving, and while the workers of other jobs would be enough for it.

**Test.** `workers_that_return_for_a_paused_job_do_not_go_to_the_queue_behind_it`;
`a_paused_job_that_the_cluster_cannot_place_holds_no_other_up` checks the other side.

**Cost.** While a job is paused, the queue waits until no worker has arrived for 5 s.
