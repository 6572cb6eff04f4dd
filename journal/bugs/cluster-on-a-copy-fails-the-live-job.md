# A cluster that is started on a copy of the store finishes a live job's output, and the live job then fails

**Harm:** broken promise. **Status:** open. **Found by:** a tester of [the fix for the workers of a copy](worker-of-a-copy-joins-the-live-cluster.md).

**How it showed.** A job waited for workers, and a cluster was started on a backup of its store as a drill. The drill ran the job into its real output. When the live cluster had workers again, its job
failed because the output "holds a finished result", although that result was whole and right, and had the job's own receipt.

**Cause.** The copy's job has the live job's key, so it takes the claim and the staging for its own. A leader looks for a job's receipt only if it has inherited the job.
Such a drill used to get no workers unless `coordinators/` had been deleted from the copy. Now that its workers go over to its own leader, it gets them without that.

**Fix.** There is none yet, and none has been tried. A leader could look for the receipt before any job fails, but then every failure would wait for the output's storage, for up to 15 minutes, and the drill would still write to real outputs.
A leader could also refuse a claim that names another store, but a store that has been restored to another path must be able to resume its jobs.
[The guide to operations](../../docs/operations.md) says how to hold a drill safely.

**Test.** `a_job_is_done_although_a_cluster_on_a_copy_of_the_store_has_finished_its_output` (machines) is expected to fail.

**Cost.** None.
