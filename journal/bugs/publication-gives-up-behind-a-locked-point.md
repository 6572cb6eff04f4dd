# A publication fails after 15 minutes behind a locked bare mount point that has folders in it

**Harm:** starting over. **Status:** open. **Found by:** the author of [the fix for locked points](locked-mount-point-fails-the-job.md).

**How it showed.** It was seen only in the test. A committed job's output disk is unmounted for over 15 minutes. The cluster's user may not enter the bare point, which has a folder in it. The job fails, although it would wait behind any other bare point.

**Cause.** A publication tells a locked point from a real refusal only by the point's count of links. It does not have the identity that the log has for the disk.

**Fix.** None has been tried. The publication could be given that identity. Emptying the bare point avoids the case.

**Test.** `a_publication_outlasts_a_locked_bare_point_that_has_folders_in_it` is expected to fail.

**Cost.** None.
