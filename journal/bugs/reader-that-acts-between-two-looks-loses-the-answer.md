# A reader that renames `_SUCCESS` between two looks of the leader can fail the job

**Harm:** lost data. **Status:** a documented limit. **Found by:** a tester of the fixes to the core.

**How it showed.** All of these came on a disk, with no fault. A reader moved the parts away one by one, and then `_SUCCESS`. Eight jobs of 50 published their parts again, and two failed.
Another kept renaming `_SUCCESS` to `_BUSY` and back, and two jobs of 50 failed and removed all of their parts. When it took a part while it held the marker, 49 jobs of 50 failed, but kept their other parts.

**Cause.** `aftermath::judge` gives no verdict if the marker has come or gone since the listing. `Marker::create` then treats the output as one that has never had a marker, although the storage has confirmed one.
In the last case the rename has changed the marker's time, so the part seems to have gone first.

**Fix.** The output is listed again, and judged anew if its names have changed. That mends the first case. A leader whose marker has been confirmed now undoes nothing on a listing that lacks it, which mends the second.
The call that links the marker now returns the time of that link, and a missing part is compared with that, which mends the last.

**What was left.** That time is lost if the leader dies before it has logged the job's end, and is too late if it stalls between the link and its next calls while the reader does all three steps. The job then fails, and keeps its parts.
The disk shows the same as if the part had gone before the marker and a reader had only renamed that. Moving the marker out of a folder of its own would leave the time on that folder, but NFS has no rename that refuses to replace a file.

**How it was closed.** [Once the marker may have been tried](../readers-and-the-marker.md), no part is removed or written again. [The manual](../../docs/output.md#reading-it) lets readers move parts only once the job is `done`.

**Test.** `a_reader_that_moves_parts_before_the_job_is_done_fails_it_and_can_still_get_the_others` and `a_reader_may_move_everything_once_the_job_is_done`.
