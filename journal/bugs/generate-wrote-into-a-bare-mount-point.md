# `generate` wrote into a bare mount point

**Harm:** lost data. **Status:** fixed. **Found by:** a review of the code and the manual.

**How it showed.** The files went under a disk that `/etc/fstab` lists and that was missing. They vanished when it was mounted.

**Cause.** Only jobs and stores were checked.

**Fix.** `generate` checks both of its outputs as a job does, and takes `--ignore-fstab`.

**Test.** `every_command_refuses_a_path_whose_listed_disk_is_missing_unless_it_is_told_to_ignore_that`.

**Cost.** It reads `/etc/fstab`.
