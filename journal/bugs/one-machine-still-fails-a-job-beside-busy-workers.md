# One faulty machine can still fail a job while the other machines serve another

**Harm:** starting over. **Status:** fixed. **Found by:** a check of the promises.

**How it showed.** A job had the two workers of one machine, and the other machines were busy. It failed when that machine's executors kept dying. A new job also failed at once if that machine lacked the input's mount.

**Cause.** [Busy machines count as places to try](one-machines-mount-fails-a-job-beside-busy-workers.md) only for refusals, and only once the job has loaded.

**Fix.** [One rule of blame](../blame.md) counts busy machines for every kind of trouble. An earlier try was undone because a job with a mistaken input held the queue up; later jobs now pass it.

**Test.** `breakdowns_on_one_machine_fail_no_job_while_the_other_machines_serve_another`.

**Cost.** A job that has loaded waits until it is cancelled if the other machines never come.
