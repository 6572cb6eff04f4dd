# A cluster on a copy of the store can still make the live job fail

**Harm:** broken promise. **Status:** fixed. **Found by:** the author of [the fix for a copy that finishes first](cluster-on-a-copy-fails-the-live-job.md).

**How it showed.** These were seen only in the tests. A cluster on a copy of the store runs a job that the live cluster has open. The live job fails if the copy finishes before the live job has been able to claim its output, or if both commit while the output is empty, and the copy has then published parts but no marker when the live job publishes.

**Cause.** The live job takes a copy's result for its own only once it has computed its answer, and only if that result is whole.

**Fix.** [A copy is refused until it is adopted](../store-identity.md), and adoption holds its open jobs until somebody resumes them.

**Test.** `a_cluster_on_a_copy_leaves_alone_an_output_that_the_live_job_has_yet_to_claim`, `a_cluster_on_a_copy_publishes_nothing_while_the_live_job_is_held_up_in_its_commit` and
`a_cluster_on_an_adopted_copy_leaves_the_live_clusters_jobs_alone`.

**Since then.** `resume` is refused while the job's claim names another store whose beacons still change, which `a_job_is_not_resumed_in_a_copy_while_the_original_cluster_runs_it` shows.
An original that is stopped or out of sight at that moment cannot be told from one that is gone.
If both then commit, the one that loses the first part publishes the other's commit, and both are done: `a_job_and_its_resumed_copy_that_publish_at_once_are_both_done_with_the_parts_of_one`.

A resumed job that was cancelled or failed in the copy took the token that it shared with the original, whose job then waited until it was submitted again. In a bucket the copy also kept deleting the claim and the staging, in case a zombie wrote there.
The copy now releases its claim at the job's end and then keeps away, and it leaves the token, by which the original claims the folder again once it comes to write. `a_job_that_is_resumed_and_cancelled_in_a_copy_goes_on_in_the_stopped_original` shows that, as does its namesake in `python/tests`.

The beacons of `cfb7f4f` and `2fdcd74` could not be decoded, so those clusters always seemed stopped. Any change of a beacon's bytes now counts: `a_job_is_not_resumed_in_a_copy_while_a_cluster_of_an_earlier_release_runs_it`.

**Cost.** Such a job leaves an empty hidden file beside its output. What a zombie of it writes to a bucket stays until another job uses that folder.

Under load, the stricter test also showed that a search for the receipt waited for ever if the token went while it ran. It now begins again.
