# A job failed during an outage of its input's mount if a link or a glob led there

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. The cluster restarted before the input's mount was back, and the job failed at once. Its input was a folder of links to files on the mount,
a glob whose fixed part lay above the mount, or a link into a bind mount.

**Cause.** [The listing noted the mounts](outage-of-the-inputs-mount-fails-the-job.md) only above the names of the input's folders, and a missing file counted only with a mount that its name began with.

**Fix.** The listing notes the mount under each file's real path, and under each link on the way to it. A file that is missing from a disk is waited for while any of those is out of sight.

**Test.** `an_input_file_that_is_a_link_into_a_missing_mount_is_waited_for` (machines) and `the_mounts_of_an_input_are_those_of_its_real_files_and_of_the_links_to_them`.

**Cost.** A listing looks once more at each file on a disk, and follows each link. A file that has been deleted while another of the input's mounts is away fails the job only once that is back, or after 15 minutes.

**The tests today.** `an_input_file_that_is_a_link_into_a_missing_mount_is_waited_for` has become `an_input_whose_own_mount_vanishes_again_and_again_is_waited_for_by_any_leader`.
`the_mounts_of_an_input_are_those_of_its_real_files_and_of_the_links_to_them` was removed in `d533f66`, with the code that [the pinned input](../pinned-input.md) has replaced.
