# A job answered for a part of its graph if one of its input's disks was not mounted

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. An input's folder, or its glob, spanned two mounts that `/etc/fstab` listed. The machine rebooted while the job was queued, and one disk was late. The job was done with half of the edges.

**Cause.** A bare mount point looks like an empty folder, and only stores and outputs consulted the table.

**Fix.** Before and after it lists an input, the coordinator looks for a listed point that is not mounted, and that lies in the input's folder or that its glob can reach into. The job waits for that disk.
`run` refuses such an input instead, and so does Python if its own machine lists the mount and lacks it.

A link that lies directly in that folder counts too, if it leads to such a point or above it. And if any mount of the machine has changed during the listing, while such a point has shown no files, the input is listed again,
since the disk may have been away just then. The first fix lacked both. [A missing mount above the whole input, or behind a deeper link](missing-mount-uncovers-an-old-input.md), has a fix of its own.

**Test.** `no_input_is_listed_while_a_disk_that_it_reaches_into_is_missing`, `a_listing_is_in_doubt_only_for_a_listed_disk_within_the_input_that_has_shown_no_files` and `a_job_waits_for_a_missing_disk_within_its_input_and_a_run_refuses_it`.

**Cost.** Each listing reads the tables of mounts twice. An input with such a point in it needs that line removed or marked `noauto`.
An input that spans a listed disk without files is listed until one listing sees no change of any mount.

**The tests today.** `a_job_waits_for_a_missing_disk_within_its_input_and_a_run_refuses_it` has become `every_command_refuses_a_path_whose_listed_disk_is_missing_unless_it_is_told_to_ignore_that`.
`a_listing_is_in_doubt_only_for_a_listed_disk_within_the_input_that_has_shown_no_files` was removed in `70d3619`, which stopped remembering mounts and checks `/etc/fstab` once.
