# One machine's bad mount failed a job while the other machines served another

**Harm:** starting over. **Status:** fixed. **Found by:** a check of the promises.

**How it showed.** A job had the two workers of one machine, and four workers on two other machines served another job. The first machine's mount of the output turned read-only. The job had computed everything, and failed after two minutes.

**Cause.** Only members and free spares counted as places to try. So the cluster seemed to have one machine, on which each worker counts by itself, and the refusal seemed to have followed the job everywhere.

**Fix.** If the job has loaded and only one machine has had the refusal, the other machines count too, although they serve other jobs. The job pauses until one of their workers is free.
At first all busy workers counted, for every refusal. A job whose input no worker could see, or whose output none could write, then went through attempts for minutes and held the queue up.

**Test.** `a_refusal_of_one_machine_fails_no_job_while_the_other_machines_serve_another`, `a_refusal_of_two_machines_or_of_the_only_one_fails_a_loading_job_although_other_workers_serve_another`

**Cost.** A refusal that really is general fails its job later in a busy cluster if all members share one machine, since the job first waits for its turn on another.
