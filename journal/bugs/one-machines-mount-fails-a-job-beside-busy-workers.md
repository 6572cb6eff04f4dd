# One machine's bad mount failed a job while the other machines served another

**Harm:** starting over. **Status:** fixed. **Found by:** a check of the promises.

**How it showed.** A job had the two workers of one machine, and four workers on two other machines served another job. The first machine's mount of the output turned read-only. The job had computed everything, and failed after two minutes.

**Cause.** Only members and free spares counted as places to try. So the cluster seemed to have one machine, on which each worker counts by itself, and the refusal seemed to have followed the job everywhere.

**Fix.** For a refusal, the workers that serve other jobs count too. The job pauses until one of them is free.

**Test.** `a_refusal_of_one_machine_fails_no_job_while_the_other_machines_serve_another`

**Cost.** A refusal that really is general fails its job later in a busy cluster, since the job first waits for its turn on other machines. A job that has never loaded still fails after eight tries.
