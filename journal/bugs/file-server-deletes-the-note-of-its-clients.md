# A coordinator on the file server deleted the note of its clients, and one of those then founded a new store

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. A coordinator ran on the machine that exports the store, and shared its home with those on the clients. A client without a line in `/etc/fstab` later started without its mount, and founded a new store.

**Cause.** A store had one note. A coordinator deleted that if the store lay on its root file system, and replaced it if the store lay on another mount than the note had, whoever had written it.

**Fix.** A coordinator leaves a note alone that other machines have written for another mount point, and writes its own beside it.

**Test.** `a_file_server_that_shares_the_home_leaves_the_note_of_its_clients_alone`.

**Cost.** A store may have several notes. Whoever gives its mount up for good may have to delete more than one, each of which the coordinator names.

**Since then.** The notes and their tests [have been deleted](../pinned-input.md). The case stays fixed for a disk that `/etc/fstab` lists, as `a_folder_in_a_listed_point_is_refused_until_the_disk_is_mounted_whatever_lies_there` shows. For any other disk, [a simpler note](unlisted-disk-of-a-store-is-not-missed.md) has taken their place.

**The tests today.** `a_file_server_that_shares_the_home_leaves_the_note_of_its_clients_alone` was removed in `70d3619`, which stopped remembering mounts and checks `/etc/fstab` once.
