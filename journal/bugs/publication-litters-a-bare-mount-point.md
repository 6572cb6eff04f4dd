# A disk that vanished during a publication left empty folders in its mount point

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. After a remount during a publication, the mount point had the folders that lead to the output, with no file in them.

**Cause.** A link that failed for want of its disk made the missing folders, and removed them when it failed again. Parts are published side by side, so one could not remove its folder while another's lay in it.

**Fix.** A folder is made through the open one above it, and only if the link's source is there before and after that is opened. The same holds for the root of a store or of a staging folder.

**Test.** `a_disk_that_vanishes_during_a_publication_leaves_nothing_in_its_mount_point`.

**Cost.** One or two more looks for each folder that is made.
