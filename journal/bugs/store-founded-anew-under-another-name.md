# A new store was founded in a bare mount point if its path was spelt otherwise

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. A coordinator started while its store's mount was gone, founded a store and confirmed a submission, which was lost when the mount came back. The store had first been named through a link and then by its real path, or both times as `MOUNT/link/../store`.

**Cause.** Only the note of the URL as given was read. And `..` after a link that had gone with its mount was resolved by the names alone, which gave another URL.

**Fix.** Any note counts whose URL now leads to the same real path. `--store` is refused if it has `..` after a folder that does not exist, as the kernel would refuse that path.

That fix failed, as a tester of the fix found, if the link lay on the mount itself, as in `MOUNT/current/store` and `MOUNT/v2/store`. Without the mount nothing shows that these are one store. So a note from this machine now holds for every path in its mount point while that is empty. [A later fix](store-founded-anew-in-a-mount-point-in-use.md) covers a point that is in use.

**Test.** `a_note_holds_for_every_name_of_its_store`, and two lines in `wrong_usage_exits_with_2_and_names_the_mistake`.
`no_store_is_founded_in_an_empty_mount_point_whose_links_are_gone_with_the_mount` covers the link on the mount.

**Cost.** A coordinator reads up to 256 notes when it starts. With such a `..` it exits instead of waiting for the mount.
A first store in the empty place of a mount that is gone for good waits until the notes of that mount are deleted.

**Since then.** The notes and their tests [have been deleted](../pinned-input.md). The case stays fixed for a disk that `/etc/fstab` lists, as `a_folder_in_a_listed_point_is_refused_until_the_disk_is_mounted_whatever_lies_there` shows. For any other disk, [a simpler note](unlisted-disk-of-a-store-is-not-missed.md) has taken their place.

**The tests today.** `a_note_holds_for_every_name_of_its_store` and `no_store_is_founded_in_an_empty_mount_point_whose_links_are_gone_with_the_mount` were removed in `70d3619`, which stopped remembering mounts and checks `/etc/fstab` once.
