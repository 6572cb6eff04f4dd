# Some refusals that no waiting mends paused a job for ever

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A job on the cluster's only worker, which may not write the output, made attempt after attempt. A job whose parts were
"too large" for the file system waited as for an outage. A job whose workers all lacked the right to write to scratch evicted them in turn.

**Cause.** A lone refused worker always waited for a second site. `EFBIG` counted as an error that may pass, and so did every error of a spill.

**Fix.** If every worker of the cluster is refused, the job fails after eight tries, once it has waited as long as it had worked. `EFBIG` is a refusal, and so is a spill
to a folder that is forbidden or read-only. One refused worker beside sound ones still never fails a job that has loaded.

**Test.** `a_job_whose_workers_exist_only_for_it_gives_up`,
`a_file_that_is_too_large_is_refused_and_a_full_disk_may_pass`, `a_scratch_folder_that_refuses_a_spill_is_not_taken_for_a_full_one`.

**Cost.** A refusal of the only worker that lasts for longer than that wait now costs the job. At first it also failed a job whose saved graph was "too large" for the store, which
[has been mended](a-passing-refusal-of-all-workers-fails-the-job.md).
