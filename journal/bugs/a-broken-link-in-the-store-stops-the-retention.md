# A broken link in the store stops the retention

**Harm:** no job expires, and histories and stray files stay. **Status:** fixed. **Found by:** a tester of operations.

**How it showed.** With a dangling link under `clients/` or `jobs/`, an ended job stayed listed beyond `--retention`. Each sweep only logged a warning that named the link.

**Cause.** The retention lists those folders whole, and a listing failed at a link that it could not follow, as an input's must. The listings of the log and of the beacons had the same flaw.

**Fix.** A listing in a cluster's store on a disk passes over broken links, closed folders and names that are not UTF-8, unless the name is that of a beacon or of an entry of the log.

**Test.** `a_job_runs_and_expires_although_a_user_keeps_broken_links_in_the_store` and `a_clusters_store_is_listed_past_what_users_keep_there_but_not_past_an_entry_that_is_a_broken_link`.

**Cost.** The coordinator no longer warns of such a link.
