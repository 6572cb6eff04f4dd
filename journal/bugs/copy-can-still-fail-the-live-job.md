# A cluster on a copy of the store can still make the live job fail

**Harm:** broken promise. **Status:** open. **Found by:** the author of [the fix for a copy that finishes first](cluster-on-a-copy-fails-the-live-job.md).

**How it showed.** These were seen only in the tests. A cluster on a copy of the store runs a job that the live cluster has open. The live job fails if the copy finishes before the live job has been able to claim its output, or if both commit while the output is empty, and the copy has then published parts but no marker when the live job publishes.

**Cause.** The live job takes a copy's result for its own only once it has computed its answer, and only if that result is whole.

**Fix.** None has been tried. A job that finds its own key in the output could wait for the marker, and list its input to compare it with the receipt. [The guide to operations](../../docs/operations.md) says how to hold a drill safely.

**Test.** `a_job_is_done_although_a_cluster_on_a_copy_has_finished_before_it_could_claim_its_output` and
`a_job_is_done_although_a_cluster_on_a_copy_is_in_the_middle_of_publishing` are expected to fail.

**Cost.** None.
