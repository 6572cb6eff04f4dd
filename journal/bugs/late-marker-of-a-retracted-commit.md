# A marker that a bucket finished copying after its commit was retracted stayed on an empty or a damaged output

**Harm:** lost data. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A leader asked for the copy of `_SUCCESS` and died. A part was lost, so its successor took the commit back, and only then did the server finish
the copy. The job took that marker for another program's and failed, which left `_SUCCESS` in an empty folder for good. If the marker came beside the next commit's parts, its receipt
could make a new leader call the job done without checking them. This has been shown in the state machines, and not on a server.

**Cause.** Deleting a marker's source stops no copy that a server has begun, and a job forgot the markers of its earlier commits.

**Fix.** The ledger keeps their names, which their receipts have too. Such a marker does not make the folder count as taken, and is no receipt. If a commit finds it in an output that is not whole, or
that has a damaged part, it is retracted, and that removes the marker first. If all the new parts have joined it, it stays, since a reader may have relied on it. Waiting for the copy was rejected, since no
provider bounds its time. So the marker can still be seen beside missing parts for a while, and stays if the job ends before its next commit.

**Test.** `a_marker_of_a_retracted_commit_that_a_bucket_finishes_late_is_removed_and_marks_no_other_parts`.

**Cost.** Such a job writes its output a third time. A late marker that stays has the old receipt, so its job is not recognised as done if the log later loses its last commit.

**Since then.** Such a marker is [also removed if the job ends first](late-files-stay-in-a-cancelled-jobs-output.md).
