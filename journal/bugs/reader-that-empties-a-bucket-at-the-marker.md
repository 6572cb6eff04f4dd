# A reader that empties a bucket's folder at the marker can get the answer twice, or fail the job

**Harm:** a second copy of the answer, or a failed job whose reader has all of it. **Status:** open. **Found by:** a tester of the fixes to the core.

**How it showed.** A reader moved all files out of the output as soon as `_SUCCESS` appeared. Two jobs of 16 published their answer again, and four failed.

**Cause.** A bucket keeps no trace of an object that has gone. The store looks at a copy after the server has reported it, and a marker that was gone by then counted as one that had never stood.
A new leader assumed the same of its predecessor's marker, even on a disk. A leader that has seen its marker cannot know when a part went.

**Fix.** A missing part is not written again if anything points to a reader: the server has reported the marker, all parts have gone or a stranger's file has come while a marker was in doubt, or a disk shows that the marker has been linked.
None of that is proof, so the job fails, and leaves the other parts to the reader. A second copy now takes a fault as well: the leader dies or loses the server's reply at the marker, and its next listing finds the reader halfway.

**What is left.** We tried failing whenever a marker was in doubt. That broke seven tests of the promise that a lost part is written again, in which the marker's copy hangs and a part is lost. The bucket holds the same objects in both cases, so no rule keeps both promises.

The failure cannot be avoided either. A part that is deleted just before the marker's copy and one that is taken just after it give the leader the same replies, and no bucket can make that copy depend on other objects.
Counting both as taken [called jobs done that were not](part-deleted-just-before-the-marker-passes-for-taken.md). Only a bucket's versions could tell, and most buckets keep none.

**Test.** `a_new_leader_does_not_publish_again_what_a_reader_has_taken_without_a_trace` and `a_reader_that_takes_the_marker_before_a_bucket_has_confirmed_it_can_still_get_the_other_parts` pass.
`a_reader_may_take_a_part_out_of_a_bucket_as_soon_as_the_marker_appears` and `a_new_leader_does_not_publish_again_while_a_reader_is_halfway_through_a_bucket` are expected to fail.

**Cost.** A job fails, where it used to write again, if a bucket loses all of its verified parts while its marker is in doubt, or loses one and has also falsely reported the marker.
