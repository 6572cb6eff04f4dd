# A running cluster worked in an old copy of its store or of an output's folder

**Harm:** lost data. **Status:** fixed. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** A folder had been copied to a new disk, which was mounted over it and listed in `/etc/fstab`. When a machine lost that mount, a job was done in the old files, or a coordinator confirmed a job there that later did not exist.
With an older copy, the coordinators took the log for damaged and exited. And `wait` said that a sound output was gone while only the coordinator lacked its disk.

**Cause.** A folder was proved by a token, or by the first entry and the secret, and every copy has those. `/etc/fstab` was asked only when a process started or a job was submitted.

**Fix.** Each call to a store or an output also compares the mount of its open descriptor with that of the folder above each listed point. If they are the same, the call is an outage. A job's `--ignore-fstab` is now logged, so that it holds for the cluster too.

**Test.** `a_running_cluster_waits_for_a_listed_disk_that_uncovers_a_copy_of_its_store_or_of_an_outputs_token` and `a_job_that_is_told_to_ignore_a_stale_line_runs_on_a_cluster_that_is_not`.

**Cost.** Each call reads `/etc/fstab`. A copy under a mount that the table does not list still cannot be told from the original.
