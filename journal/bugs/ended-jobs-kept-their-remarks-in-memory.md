# Ended jobs kept their remarks in the coordinators' memory

**Harm:** a crash. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Each job of a program with an array as its aggregator added 180 KB to every coordinator, so 5,000 of them filled a pod of 1 GiB. The cluster's status had 40 MB.

**Cause.** An ended job's record kept its whole last status, and the cluster's status copied that for 300 jobs.

**Fix.** Only the last 16 such jobs keep their printed lines, their aggregators' history and their large aggregators. Those of any other are read from its last entry. The cluster's status leaves them out.

**Test.** `the_details_of_ended_jobs_are_read_from_the_log_and_are_in_no_listing`.

**Cost.** The status of such an older job takes one read of the log, and waits while the store is down. [The decision](../a-small-coordinator.md) has the figures.
