# A store that had been served from a container waited for a mount on the host

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. A run kept its store in a folder that its container had bound onto itself, with the host's name and home.
The next run, outside the container, waited for ever for a mount at that folder.

**Cause.** [An earlier fix](missing-mount-uncovers-an-old-store.md) heeded the note for a store that has a log, and the note had only the mount point's path.

**Fix.** A note also has the device, inode and time of birth of the store's folder and of those above it on its mount. If one of them is in sight, the
mount is not missing. That also serves a store that is made anew there, and one that goes from the host's disk into a container.

**Test.** `a_folder_that_a_container_had_as_a_mount_of_its_own_is_not_missing_outside`.

**Cost.** The notes have more in them, and older ones are still read. If a reboot gives the disk another device number between the two runs, the coordinator
still waits and names the note to delete.

**Since then.** The notes and their tests [have been deleted](../pinned-input.md), so the case cannot arise.

**The tests today.** `a_folder_that_a_container_had_as_a_mount_of_its_own_is_not_missing_outside` was removed in `70d3619`, which stopped remembering mounts and checks `/etc/fstab` once.
