# Anything that was written into a bare mount point let a coordinator found a new store there

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. A coordinator without a note [waited for a mount](coordinator-founds-a-store-in-a-bare-mount-point.md)
that `/etc/fstab` listed. `lockstep doctor` made the store's folder in the mount point, or a worker made its scratch folder there. The
coordinator then founded a store and confirmed submissions, which were gone once the mount was back.

**Cause.** The table was believed only while the mount point had no entry, because a container may have another machine's table. The doctor
did not ask about the mount at all.

**Fix.** The table is believed whatever the mount point holds. The old rule remains only for a table that is another machine's: its root has
another type than the one that is mounted, or the process is in a `chroot`. Having each of Lockstep's commands ask first was rejected, since
any other program can write there too. The doctor names the missing mount, and makes nothing.

**Test.** `what_is_written_into_a_mount_point_counts_only_against_the_table_of_another_machine` and
`the_doctor_names_a_missing_mount_and_makes_nothing_in_its_place`.

**Cost.** Whoever wants a new store under a mount point that `/etc/fstab` lists and that is not mounted must remove that line or mark it
`noauto`, even if the folder is in use. The coordinator says so while it waits.

**Since then.** The notes and their tests [have been deleted](../pinned-input.md). The case stays fixed for a disk that `/etc/fstab` lists, as `a_folder_in_a_listed_point_is_refused_until_the_disk_is_mounted_whatever_lies_there` shows. For any other disk, [a simpler note](unlisted-disk-of-a-store-is-not-missed.md) has taken their place.

**The tests today.** `what_is_written_into_a_mount_point_counts_only_against_the_table_of_another_machine` has become `a_folder_in_a_listed_point_is_refused_until_the_disk_is_mounted_whatever_lies_there`.
`the_doctor_names_a_missing_mount_and_makes_nothing_in_its_place` has become `every_command_refuses_a_path_whose_listed_disk_is_missing_unless_it_is_told_to_ignore_that`.
