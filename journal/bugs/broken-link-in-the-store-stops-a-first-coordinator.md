# A user's broken link in `jobs/` stops a coordinator that finds no beacon

**Harm:** a cluster does not start. **Status:** fixed. **Found by:** a tester of the fixes to the core.

**How it showed.** `run --store` failed on a new store whose folder had a broken link at `jobs/mine/latest`. The last release ran there.

**Cause.** The new search for jobs that the log has lost listed `jobs/` and `history/` strictly, although users may keep their own files there.

**Fix.** The search passes over whatever is not named like a job's file, and a store without a log is not searched.

**Test.** `a_users_broken_link_among_the_jobs_stops_no_coordinator_that_finds_no_beacon`.

**Cost.** On a disk, that search walks the whole store.
