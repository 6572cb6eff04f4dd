# A store that was named through a link on a missing mount was founded anew if the mount point was in use

**Harm:** lost data. **Status:** fixed. **Found by:** a reader of the code.

**How it showed.** Found during the fixes. A coordinator had served `MOUNT/v2/store`, and was started as `MOUNT/current/store` while the mount was away, or the other way round. `/etc/fstab` did not list the mount.
If anything lay in the mount point, such as a worker's scratch folder, or if the point had gone with its mount, the coordinator founded a new store. What it confirmed there was lost when the mount came back.

**Cause.** [A note held for other names](store-founded-anew-under-another-name.md) only in an empty mount point, lest a mount that was a container's own stop every store in the host's folder of that name.

**Fix.** A note now has the identity of its writer's root folder, which tells a container from its host. Under the same root, no new store is founded anywhere in a noted mount point, whatever lies there.
`/tmp` and `/var/tmp` keep the old rule, since a service may have its own without another root. Noting the links that lead to a store was rejected, since they may lie anywhere on the mount and be made at any time.

A tester also founded a store anew through a chain of links on two mounts that were both missing, since the note's own path then ended at the first. A note now lists just the mounts on which its links lie, and holds each.

The fix at first also held up every new store on another disk that is mounted below the noted point. Such a store is now served, as `a_note_does_not_hold_up_a_new_store_on_another_mount_below_its_point` shows.

No fix is possible for a link on a mount that no note connects with a store, and that `/etc/fstab` does not list. The machine then has nothing by which that path differs from a new store's.

**Test.** `no_store_is_founded_in_a_mount_point_that_is_in_use_or_gone_by_a_link_that_was_on_the_mount` and `a_note_holds_each_mount_of_a_chain_of_links_although_all_are_missing`.

**Cost.** Whoever gives a mount up for good, and begins any store in its place, must delete the notes of that mount, which the coordinator names. A note of an earlier release has the old rule until a coordinator writes it anew.

The same wait follows a coordinator whose store lay on a private mount under the machine's own root, such as systemd's `TemporaryFileSystem=/local` or a batch job's scratch folder.
The next new store in the machine's plain `/local` waits until that note is deleted, although nobody gave a mount up. A tester of the fix found that, and the wait is kept on purpose.
A private mount may show a lasting disk, and a coordinator that is started outside its service sees just what it would see if that disk were missing. Serving there could lose data, while the wait costs the deletion of a file that its message names.

**Since then.** The notes and their tests [have been deleted](../pinned-input.md). The case stays fixed for a disk that `/etc/fstab` lists, as `a_folder_in_a_listed_point_is_refused_until_the_disk_is_mounted_whatever_lies_there` shows. For any other disk, [a simpler note](unlisted-disk-of-a-store-is-not-missed.md) has taken their place.

**The tests today.** `a_note_does_not_hold_up_a_new_store_on_another_mount_below_its_point`, `no_store_is_founded_in_a_mount_point_that_is_in_use_or_gone_by_a_link_that_was_on_the_mount` and `a_note_holds_each_mount_of_a_chain_of_links_although_all_are_missing` were removed in `70d3619`, which stopped remembering mounts and checks `/etc/fstab` once.
