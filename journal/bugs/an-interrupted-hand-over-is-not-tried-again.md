# The hand-over from a survivor that could not save was not tried again if it was interrupted

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fixes.

**How it showed.** Found during the fixes. Two jobs were paused, and the store refused one survivor of the younger. That worker was frozen for three failure timeouts just as it was to
[hand its states over](a-survivor-that-cannot-save-loses-a-yielded-checkpoint.md). It came back with all of them, but the job yielded its workers and went back to the store's checkpoint.

**Cause.** Each worker could cause one hand-over, and one that had moved nothing counted too.

**Fix.** A hand-over that ends before the owners have got the states is tried up to three times.

**Test.** `the_segment_of_a_refused_worker_is_uploaded_however_often_that_worker_falls_silent` (machines).

**Cost.** The older job waits about 28 failure timeouts longer for each further try.
