# A reader that empties a bucket's folder at the marker can get the answer twice, or fail the job

**Harm:** a second copy of the answer, or a failed job whose reader has all of it. **Status:** a documented limit. **Found by:** a tester of the fixes to the core.

**How it showed.** A reader moved all files out of the output as soon as `_SUCCESS` appeared. Two jobs of 16 published their answer again, and four failed.

**Cause.** A bucket keeps no trace of an object that has gone. The store looks at a copy after the server has reported it, and a marker that was gone by then counted as one that had never stood.
A new leader assumed the same of its predecessor's marker, even on a disk. A leader that has seen its marker cannot know when a part went.

**Fix.** A missing part is not written again if anything points to a reader: the server has reported the marker, all parts have gone or a stranger's file has come while a marker was in doubt, or a disk shows that the marker has been linked.
None of that is proof, so the job fails, and leaves the other parts to the reader. A second copy now takes a fault as well: the leader dies or loses the server's reply at the marker, and its next listing finds the reader halfway.

**What was left.** We tried failing whenever a marker was in doubt. That broke seven tests of the promise that a lost part is written again, in which the marker's copy hangs and a part is lost. The bucket holds the same objects in both cases, so no rule keeps both promises.

The failure cannot be avoided either. A part that is deleted just before the marker's copy and one that is taken just after it give the leader the same replies, and no bucket can make that copy depend on other objects.
Counting both as taken [called jobs done that were not](part-deleted-just-before-the-marker-passes-for-taken.md). Only a bucket's versions could tell, and most buckets keep none.

**Cost.** A job fails, where it used to write again, if a bucket loses all of its verified parts while its marker is in doubt, or loses one and has also falsely reported the marker.

**How it was closed.** [Once the marker may have been tried](../readers-and-the-marker.md), no part is removed or written again. [The manual](../../docs/output.md#reading-it) lets readers move parts only once the job is `done`.

**Test.** `a_reader_that_moves_parts_before_the_job_is_done_fails_it_and_can_still_get_the_others` and `a_reader_may_move_everything_once_the_job_is_done`.
