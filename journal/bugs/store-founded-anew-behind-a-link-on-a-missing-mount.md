# A coordinator founded a new store if the link to its own lay on a mount that was missing

**Harm:** lost data. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The store's path was a link on one mount to a folder on another, and both were missing. The coordinator made a new store in the bare mount point, where it would have confirmed jobs that were forgotten once the mounts were back.

**Cause.** [A note counts](notes-of-mounts-outlast-their-stores.md) only while the store's path leads under its mount point, and it named only the mount of the link's target. Without the link, the path led elsewhere.

**Fix.** If a store's path has a link in it, its note names all of the machine's mounts. The coordinator waits if the path ends under any of them that is missing, which also covers the loss of the link's mount alone.

At first no note was kept if the link led to the root file system, and a note was dropped as a deleted store's if another coordinator started while the link was gone. Both are mended.

**Test.** `a_store_is_not_founded_anew_while_the_link_to_it_is_gone_with_a_mount_of_its_own` and `a_link_on_a_mount_is_remembered_wherever_it_leads_and_whatever_starts_while_it_is_gone`.

**Cost.** Such a note is longer. One from before names a single mount until its coordinator next starts.

**Since then.** The notes and their tests [have been deleted](../pinned-input.md). The case stays fixed for a disk that `/etc/fstab` lists, as `a_folder_in_a_listed_point_is_refused_until_the_disk_is_mounted_whatever_lies_there` shows. For any other disk, [a simpler note](unlisted-disk-of-a-store-is-not-missed.md) has taken their place.

**The tests today.** `a_store_is_not_founded_anew_while_the_link_to_it_is_gone_with_a_mount_of_its_own` and `a_link_on_a_mount_is_remembered_wherever_it_leads_and_whatever_starts_while_it_is_gone` were removed in `70d3619`, which stopped remembering mounts and checks `/etc/fstab` once.
