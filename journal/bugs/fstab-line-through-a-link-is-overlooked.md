# A line of `/etc/fstab` guarded nothing if it named its mount point through a link, or had no options

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. A machine lacked a disk that such a line listed. A job was done with its output in the bare mount point, where the disk later hid it, and a coordinator founded a new store there.

**Cause.** The point was compared as it was spelt with the real path of the output or the store, whereas `mount` follows links. A line of three fields, which `mount` accepts, was skipped.

**Fix.** The options may be left out, and the links in a point are followed. Only the disks above the path in question are asked for links, since an unrelated one that hangs would otherwise hold up every job.
So a link that lies on such an unrelated mount [is still not followed](fstab-link-on-another-mount-is-overlooked.md).

**Test.** `a_line_of_the_table_counts_although_it_has_a_link_or_no_options`.

**Cost.** A few looks for each listed point that is not mounted under the name that it is listed by.

**The tests today.** `a_line_of_the_table_counts_although_it_has_a_link_or_no_options` was removed in `70d3619`, which stopped remembering mounts and checks `/etc/fstab` once.
