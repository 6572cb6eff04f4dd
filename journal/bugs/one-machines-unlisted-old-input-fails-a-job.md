# One machine's old input fails a job that runs only there, if `/etc/fstab` does not list the disk

**Harm:** lost work. **Status:** open. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** The leader and all members share a machine that shows an old copy of the input when the job ends. The job fails, although idle workers on other machines see the submitted files.

**Cause.** Only members can be asked for a second opinion.

**Fix.** None yet. A directive to a worker without a job would have to carry the question. Committing on one machine's doubt was rejected, since real changes would then pass for every small job.

**Test.** `an_idle_machine_vouches_for_the_input_of_a_job_that_runs_on_one_other`, which is expected to fail.

**Cost.** None.
