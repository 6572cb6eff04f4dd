# A job answered for a part of its graph if one of its input's disks was not mounted

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. An input's folder, or its glob, spanned two mounts that `/etc/fstab` listed. The machine rebooted while the job was queued, and one disk was late. The job was done with half of the edges.

**Cause.** A bare mount point looks like an empty folder, and only stores and outputs consulted the table.

**Fix.** Before and after it lists an input, the coordinator looks for a listed point that is not mounted, and that lies in the input's folder or that its glob can reach into. The job waits for that disk.
`run` refuses such an input instead, and so does Python if its own machine lists the mount and lacks it.

A missing mount above the whole input does not count. Such an input usually has no files, which fails the job, and machines [often list a disk that they do not have](missing-mount-stops-stores-that-are-not-on-it.md) at a folder that is in use.
Nor does a point count that is reached only by a link within the input, or by a glob that has a slash between braces.

**Test.** `no_input_is_listed_while_a_disk_that_it_reaches_into_is_missing` and `a_job_waits_for_a_missing_disk_within_its_input_and_a_run_refuses_it`.

**Cost.** Each listing reads the tables of mounts twice. An input with such a point in it needs that line removed or marked `noauto`.
