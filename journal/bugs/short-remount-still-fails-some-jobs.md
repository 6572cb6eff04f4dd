# A short remount of the input's disk can fail a job that lists its input or reads a prepared graph

**Harm:** starting over. **Status:** fixed. **Found by:** the author of [the fix for rapid remounts](rapid-remounts-fail-a-loading-job.md).

**How it showed.** These were seen only in the tests. A job that has not started fails if its listing falls into a remount that is over before the coordinator looks at the mounts again. If the store is a folder, that must happen twice in a row.
A worker that misses a file of a prepared graph complains at once, and a job is excused only once for an outage that the coordinator has not seen.

**Cause.** A listing that finds no files is repeated only if the store may share the input's mount, and only once. Only the reader of edge files looks again for a missing file.

**Fix.** [A missing file pauses a job](../pinned-input.md), whatever kind of file it is. The submitter lists again if a disk was remounted meanwhile, and a coordinator lists twice before it gives up, whatever its store is.

**Test.** `a_remount_during_the_first_listing_fails_no_job` and `an_input_whose_own_mount_vanishes_again_and_again_is_waited_for_by_any_leader`.

**Cost.** A job whose file has been deleted fails only after 15 minutes.
