# An unmount while a coordinator started had it found a new store in the bare mount point

**Harm:** lost data. **Status:** fixed. **Found by:** the tester of the operator's tools.

**How it showed.** The store's disk was unmounted once, within 12 ms of a coordinator's start. In 123 of 286 starts the coordinator began a new log in the bare point, although `/etc/fstab` and
a note both named the mount, and it confirmed jobs that were gone once the disk was back. In 149 it also deleted the note.

**Cause.** The mount was checked once. The secret was then read, or made, by name, and the store was anchored only at its first use, to whatever lay there by then. The note was written from a later look.

**Fix.** The store is anchored between two checks of the mount, and one that exists is used only through its anchor from then on. A note is changed only if the anchored store is still in place.
A store that is really new may still leave its secret in the bare point, but no log is begun there.

**Tests.** `a_mount_that_vanishes_after_it_was_checked_does_not_get_its_store_founded_in_the_bare_point` and `a_mount_that_vanishes_just_before_it_is_noted_changes_no_note`.

**Cost.** A starting process checks its mounts three times, so a home that hangs delays it by 15 s instead of 5.

**Since then.** The notes and their tests [have been deleted](../pinned-input.md). The case stays fixed for a disk that `/etc/fstab` lists, as `a_folder_in_a_listed_point_is_refused_until_the_disk_is_mounted_whatever_lies_there` shows. For any other disk, [a simpler note](unlisted-disk-of-a-store-is-not-missed.md) has taken their place.

**The tests today.** `a_mount_that_vanishes_just_before_it_is_noted_changes_no_note` was removed in `70d3619`, which stopped remembering mounts and checks `/etc/fstab` once.
