# A job read what a missing mount uncovered, if the mount lay above its whole input or behind a link deep within it

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of [the fix for an input's missing disk](input-on-a-missing-disk-is-left-out.md).

**How it showed.** An input had been copied to a new disk, which was then mounted over the old copy and listed in `/etc/fstab`. While that disk was away, a job was done with the edges of the old copy.

**Cause.** Only a listed point within the input held a job up, and of the links in an input only those at its top were followed to such a point.

**Fix.** A coordinator leaves a *sighting* in its user's home of each listed mount that is in place when it starts or lists an input. A listed mount that is missing holds up an input below it if it has been sighted on that machine,
so a stale line still does no harm. The links in all of an input's folders now count, including those to files. An input in the folder for temporary files is exempt, since Python has just written its tables there.

Holding up every input below a missing point was rejected, because machines [often list a disk that they do not have](missing-mount-stops-stores-that-are-not-on-it.md) at a folder that is in use.
Logging the input's disks at the submission would not have helped the job that showed the bug, which was submitted while its disk was away. [A mount that has never been sighted](unsighted-mount-uncovers-an-old-input.md) is still not noticed.

**Test.** `an_old_copy_of_the_input_that_a_missing_mount_uncovers_is_not_read`, `a_run_refuses_the_old_copy_of_its_input_under_a_disk_that_an_earlier_run_has_seen`,
`a_temporary_input_is_read_although_the_disk_for_temporary_files_is_missing` and `no_input_is_listed_while_a_disk_that_it_reaches_into_is_missing`.

**Cost.** The home gets one small file for each listed mount. While any listed mount is missing, each check reads the names in the input's folders once more.
After a disk has been removed for good, an input in its place needs the line or the sighting deleted.

**The tests today.** `a_run_refuses_the_old_copy_of_its_input_under_a_disk_that_an_earlier_run_has_seen` has become `every_command_refuses_a_path_whose_listed_disk_is_missing_unless_it_is_told_to_ignore_that`.
