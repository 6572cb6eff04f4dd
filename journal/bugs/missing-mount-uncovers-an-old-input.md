# A job reads what a missing mount uncovers, if the mount lies above its whole input or behind a link deep within it

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of [the fix for an input's missing disk](input-on-a-missing-disk-is-left-out.md).

**How it showed.** An input had been copied to a new disk, which was then mounted over the old copy and listed in `/etc/fstab`. While that disk was away, a job was done with the edges of the old copy.

**Cause.** Only a listed point within the input holds a job up, and of the links in an input only those at its top are followed to such a point. If nothing lies under the missing mount, an input that is wholly on it has no files, and the job fails.

**Fix.** There is none yet. Holding up every input below a missing point was rejected. Machines [often list a disk that they do not have](missing-mount-stops-stores-that-are-not-on-it.md) at a folder that is in use, and a temporary
store there must go on working, with the tables that Python puts into it as inputs. The table cannot tell that from an old copy. A fix would have to log the input's disks at the submission, as it does the output's. Deleting the old copy avoids the case.

**Test.** `an_old_copy_of_the_input_that_a_missing_mount_uncovers_is_not_read` is expected to fail.

**Cost.** None.
