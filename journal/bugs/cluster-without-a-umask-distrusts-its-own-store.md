# With `umask 0`, a cluster refused the folders that it had made in its store, and `run` never ended

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The store's folder existed with mode 0755. The coordinator made `log/` with 0777, every worker refused to join, and the job stayed queued. Some containers run with that umask.

**Cause.** The check that keeps strangers out also applies to the cluster's own folders, whose modes followed the umask alone.

**Fix.** Nothing that a cluster makes in its store can be written to by all users. Outputs outside it still follow the umask.

**Test.** `a_cluster_trusts_what_it_has_made_itself_without_a_umask`.

**Cost.** None.
