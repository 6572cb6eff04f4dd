# Tens of thousands of jobs took the leader and waiting clients past their pods' memory

**Harm:** memory. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** After 22,500 small jobs, one request for `/api/cluster` took the leader from 333 to 1,014 MiB, and `wait` took 203 MiB during a
takeover.

**Cause.** The cluster's status held every job within the retention, and became one tree of JSON values. A reader of the log held all its entries
before it applied any.

**Fix.** The status lists the open jobs and the last 300 that ended, and counts the rest in `older_jobs`, which the metrics and the page add in. The
log is read in stretches of 256 entries, each applied or dropped before the next.

**Test.** `the_clusters_status_lists_open_jobs_and_the_latest_that_ended_and_counts_the_rest`,
`a_long_log_is_applied_as_it_is_read_and_a_coordinator_is_ready_only_at_its_end`.

**Cost.** `status` and `/api/cluster` no longer list older jobs, though `status JOB` still tells of each. The protocol changes. A coordinator still
keeps a record of every job that the store has had, and a check of the log lists all its entries.
