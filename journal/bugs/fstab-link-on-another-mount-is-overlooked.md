# A line of `/etc/fstab` guards nothing if it names its point through a link on another mount

**Harm:** lost data. **Status:** open. **Found by:** the author of [the fix for links in that table](fstab-line-through-a-link-is-overlooked.md).

**How it showed.** It was seen only in the test. The table lists `/other/link`, which lies on the mount `/other` and leads to `/disk`. While that disk is away, an output under `/disk` is accepted. It goes into the bare point, where the disk later hides it.

**Cause.** Only the disks above the output or the store are asked for links, since an unrelated one that hangs would hold up every job.

**Fix.** None has been tried. The other disks could be asked with a time limit, at the price of a lost thread for each look that hangs. Listing the point by its real path avoids the case.

**Test.** `a_line_of_the_table_counts_although_its_link_lies_on_another_mount` is expected to fail.

**Cost.** None.
