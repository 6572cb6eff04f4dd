# A coordinator that started while its mount was gone founded a new store in the bare mount point

**Harm:** lost data. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. It confirmed submissions there. The mount then came back over them, and they were forgotten.

**Cause.** A bare mount point is byte for byte a fresh folder, and a fresh folder must work without an option.

**Fix.** The evidence is kept outside the folder. A coordinator whose store lies on a mount notes the mount point under `~/.local/state/lockstep/mounts`. If a store has no log, and nothing is mounted at the noted place, a coordinator waits and names the note to delete if a new store is meant. It also waits in a mount point that `/etc/fstab` lists, [at first only if that was empty](stray-entry-hides-a-missing-mount.md). What returning workers know cannot help: those that have the mount never see this coordinator, and to the others it is an emptied store, which they must join. A machine that has neither a note nor such a line has no way to tell.

**Test.** `a_store_that_lay_on_a_mount_is_not_founded_anew_while_that_is_gone` and `no_store_is_founded_in_a_bare_mount_point_that_the_machine_lists`.

**Cost.** One small file in the user's home for each store on a mount. Whoever gives a mount up for good and begins a store at the same path must delete that file.

**Since then.** The notes and their tests [have been deleted](../pinned-input.md). The case stays fixed for a disk that `/etc/fstab` lists, as `a_folder_in_a_listed_point_is_refused_until_the_disk_is_mounted_whatever_lies_there` shows. For any other disk, [a simpler note](unlisted-disk-of-a-store-is-not-missed.md) has taken their place.

**The tests today.** `no_store_is_founded_in_a_bare_mount_point_that_the_machine_lists` has become `a_folder_in_a_listed_point_is_refused_until_the_disk_is_mounted_whatever_lies_there`.
`a_store_that_lay_on_a_mount_is_not_founded_anew_while_that_is_gone` was removed in `70d3619`, which stopped remembering mounts and checks `/etc/fstab` once.
