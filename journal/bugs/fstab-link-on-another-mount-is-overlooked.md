# A line of `/etc/fstab` guards nothing if it names its point through a link on an unrelated network mount

**Harm:** lost data. **Status:** fixed. **Found by:** the author of [the fix for links in that table](fstab-line-through-a-link-is-overlooked.md).

**How it showed.** It was seen only in the test. The table lists `/other/link`, which lies on the mount `/other` and leads to `/disk`. While that disk is away, an output under `/disk` is accepted. It goes into the bare point, where the disk later hides it.

**Cause.** Only the disks above the output or the store are asked for links, since an unrelated one that hangs would hold up every job.

**Fix.** The links of every missing point are followed, each on its own thread and [for 2 s at most](../pinned-input.md).

**Test.** `a_line_of_the_table_counts_although_its_link_lies_on_another_servers_mount` and `a_point_whose_links_hang_keeps_no_other_line_from_counting`.

**Cost.** A submission takes 2 s longer while such a link lies on a mount that hangs.
