# A store or a temporary folder below another user's link was refused

**Harm:** a job that could not start. **Status:** fixed before any release had it. **Found by:** a tester who compared set-ups with `923f5424`.

**How it showed.** A colleague had linked `data` to a shared disk. No cluster started on `data/store`, and with `TMPDIR` there, `run` and Python failed too.
So did a group's store, if another member had made the link, since a new secret is private.

**Cause.** [Each open checks every link in its path](a-link-lends-the-clusters-rights.md), and the link's owner may not read the store's secret. But that check protects inputs, whose content a job may show.

**Fix.** A process trusts the links that lead to the store that it was given, as it trusts the folders above it. Links in the store, and the same links on the way to any other file, are still checked.
Python names its temporary tables by their real path. Resolving `--store` at the start was rejected, since the disk may be away or hang then.

**Test.** `test_a_store_and_temporary_files_may_lie_below_another_users_link` and `anybodys_link_may_lead_to_a_clusters_store_but_not_out_of_it`.

**Cost.** None was measured. A path without links takes the same calls as before.
