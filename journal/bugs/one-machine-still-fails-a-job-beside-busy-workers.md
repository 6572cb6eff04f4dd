# One faulty machine can still fail a job while the other machines serve another

**Harm:** starting over. **Status:** open. **Found by:** a check of the promises.

**How it showed.** A job had the two workers of one machine, and the other machines were busy. It failed when that machine's executors kept dying. A new job also failed at once if that machine lacked the input's mount.

**Cause.** [Busy machines count as places to try](one-machines-mount-fails-a-job-beside-busy-workers.md) only for refusals, and only once the job has loaded.

**Fix.** None. Counting them for a job that has not loaded was tried and undone, since a job with a mistaken input then held the queue up for minutes. Counting them for breakdowns has not been tried.

A missing input [now pauses a job](../pinned-input.md) until other machines are free, so only the breakdowns are left.

**Test.** `breakdowns_on_one_machine_fail_no_job_while_the_other_machines_serve_another` is expected to fail.

**Cost.** None.
