# One machine's old input failed a job that ran only there, if `/etc/fstab` did not list the disk

**Harm:** lost work. **Status:** fixed. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** The leader and all members share a machine that shows an old copy of the input when the job ends. The job fails, although idle workers on other machines see the submitted files.

**Cause.** Only members could be asked for a second opinion.

**Fix.** The question travels in the directive, so the leader asks workers on up to three machines, whatever job they serve. Committing on one machine's doubt was rejected, since real changes would then pass for every small job.

**Test.** `an_idle_machine_vouches_for_the_input_of_a_job_that_runs_on_one_other`.

**Cost.** The protocol has changed, and the question waits for the next heartbeat. A cluster of one machine has nobody to ask, so [that case is open](an-old-input-fails-a-job-on-the-only-machine.md).
