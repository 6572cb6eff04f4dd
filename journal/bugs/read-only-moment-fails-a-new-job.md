# A disk that turned read-only for a moment failed a job that was about to start

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the fixes for vanishing mounts.

**How it showed.** A short read-only spell of the store failed a queued job as it wrote its list of input files. One of the output failed another as it made its staging folder.

**Cause.** A job that has not started fails at the first refusal, so that a mistake shows at once. But these disks had just taken the job's entry in the log, or its claim.

**Fix.** Such a disk may be read-only for 10 s. An output that refuses the first claim still fails the job at once, unless a standby may be able to write there.

**Test.** `a_new_job_outlasts_a_disk_that_turns_read_only_for_a_moment_but_not_for_good` (machines).

**Cost.** A job whose disk turns read-only for good at just that point fails 10 s later.
