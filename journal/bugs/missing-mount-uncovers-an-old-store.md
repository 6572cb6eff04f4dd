# A coordinator led on the old copy of its store that a missing mount had uncovered

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. The store had been copied to a larger disk, which was mounted over the old files. After a reboot
without that mount, the coordinator served the old files. Later jobs were unknown, and what it confirmed was lost when the mount returned.

**Cause.** [The look for a missing mount](coordinator-founds-a-store-in-a-bare-mount-point.md) was left out if the folder had a log, so that a
store could be moved off its mount.

**Fix.** Nothing in the folder tells those two cases apart, so the coordinator waits in both, and names the note or the line of `/etc/fstab`
to delete. A note now names the machines that wrote it, and holds up a store with a log only on those: a file server may share the home, and
has the same folder without a mount.

**Test.** `an_old_copy_that_a_missing_mount_uncovers_is_not_served`.

**Cost.** Whoever moves a store off its mount and keeps its path must delete the note. A coordinator whose home hangs starts 5 s later, and
goes without the note. A note of an older release guards a store with a log only once a coordinator has written it anew.

**Since then.** The notes and their tests [have been deleted](../pinned-input.md). The case stays fixed for a disk that `/etc/fstab` lists, as `a_folder_in_a_listed_point_is_refused_until_the_disk_is_mounted_whatever_lies_there` shows. For any other disk, [a simpler note](unlisted-disk-of-a-store-is-not-missed.md) has taken their place.

**The tests today.** `an_old_copy_that_a_missing_mount_uncovers_is_not_served` was removed in `70d3619`, which stopped remembering mounts and checks `/etc/fstab` once.
