# A job reads an old copy of its input under a missing mount that no coordinator has seen

**Harm:** wrong answer. **Status:** fixed. **Found by:** the author of [the fix for a mount that has been seen](missing-mount-uncovers-an-old-input.md).

**How it showed.** A disk that `/etc/fstab` lists covers an old copy of the input, and is away. No coordinator of this user has started or listed an input on this machine while the disk was there, or none could write to its home. The job reads the old copy.

**Cause.** Such a machine looks exactly like one that has a stale line above a folder that is in use, as containers and cloud machines do. Those must go on working.

**Fix.** [The submitter refuses](../pinned-input.md) any input under a listed disk that is missing. The user of a stale line passes `--ignore-fstab`.

**Test.** `an_old_copy_of_the_input_that_a_missing_mount_uncovers_is_not_read`.

**Cost.** A stale line that is not cloud-init's now needs that option.
