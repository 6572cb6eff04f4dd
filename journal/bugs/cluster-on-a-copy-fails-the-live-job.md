# A cluster that was started on a copy of the store finished a live job's output, and the live job then failed

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of [the fix for the workers of a copy](worker-of-a-copy-joins-the-live-cluster.md).

**How it showed.** A job waited for workers, and a cluster was started on a backup of its store as a drill. The drill ran the job into its real output. When the live cluster had workers again, its job
failed because the output "holds a finished result", although that result was whole and right, and had the job's own receipt.

**Cause.** The copy's job has the live job's key, so it takes the claim and the staging for its own. A leader looked for a job's receipt only if it had inherited the job.
Such a drill used to get no workers unless `coordinators/` had been deleted from the copy. Now that its workers go over to its own leader, it gets them without that.

**Fix.** A job that has computed its answer, and is about to fail for what it finds in its output, first looks for its own receipt there. It is done if the receipt has its key, vouches for every part, and names the very input
that the live job has listed. Other failures do not wait for that search, and a refusal ends it at once.

The drill still writes to real outputs. A leader cannot refuse a claim that names another store, since a store that has been restored to another path must be able to resume its jobs. So [the live job fails](copy-can-still-fail-the-live-job.md), as for any other
writer, if the drill has read other files, if it is in the middle of publishing just when the live job is, or if it finishes before the live job has been able to claim the output.
[The guide to operations](../../docs/operations.md) says how to hold a drill safely.

**Test.** `a_job_is_done_although_a_cluster_on_a_copy_of_the_store_has_finished_its_output`, `a_job_is_not_done_by_the_output_of_a_copy_whose_part_has_been_replaced` and
`a_job_is_not_done_by_the_output_of_a_copy_that_has_read_another_input` (machines), and `a_running_job_is_done_although_a_cluster_on_a_copy_of_the_store_finishes_its_output_first`.

**Cost.** Such a failure takes one more look at the output. If the storage is down just then, it waits for up to 15 minutes.
