# A job reads an old copy of its input under a missing mount that no coordinator has seen

**Harm:** wrong answer. **Status:** open. **Found by:** the author of [the fix for a mount that has been seen](missing-mount-uncovers-an-old-input.md).

**How it showed.** A disk that `/etc/fstab` lists covers an old copy of the input, and is away. No coordinator of this user has started or listed an input on this machine while the disk was there, or none could write to its home. The job reads the old copy.

**Cause.** Such a machine looks exactly like one that has a stale line above a folder that is in use, as containers and cloud machines do. Those must go on working.

**Fix.** There is none, since nothing on the machine tells the two apart. Logging the input's disks at the submission would help only a job that was submitted with the disk in place, and is then listed by a standby that has never had it.
Deleting the old copy avoids the case, and so does starting a coordinator once while the disk is mounted.

**Test.** `an_old_copy_of_the_input_is_not_read_although_its_mount_has_never_been_sighted` is expected to fail.

**Cost.** None.
