# A line of `/etc/fstab` guards nothing if it names its point through a link on an unrelated network mount

**Harm:** lost data. **Status:** open. **Found by:** the author of [the fix for links in that table](fstab-line-through-a-link-is-overlooked.md).

**How it showed.** It was seen only in the test. The table lists `/other/link`, which lies on the mount `/other` and leads to `/disk`. While that disk is away, an output under `/disk` is accepted. It goes into the bare point, where the disk later hides it.

**Cause.** Only the disks above the output or the store are asked for links, since an unrelated one that hangs would hold up every job.

**Fix.** Partial. Mounts of the usual local file systems are now asked too, since a look at them needs no server. Network and FUSE mounts still are not.
Asking them with a time limit has not been tried. It would lose a thread for each look that hangs, and would make an automounter mount what nobody has asked for. Listing the point by its real path avoids the case.

**Test.** `a_line_of_the_table_counts_although_its_link_lies_on_another_local_mount` passes, and `a_line_of_the_table_counts_although_its_link_lies_on_another_servers_mount` is expected to fail.

**Cost.** A local disk that hangs can hold up every job, if the table lists a missing point on it.
