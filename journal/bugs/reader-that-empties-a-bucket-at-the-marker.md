# A reader that empties a bucket's folder at the marker can get the answer twice, or fail the job

**Harm:** a second copy of the answer, or a failed job whose reader has all of it. **Status:** open. **Found by:** a tester of the fixes to the core.

**How it showed.** A reader moved all files out of the output as soon as `_SUCCESS` appeared. Two jobs of 16 published their answer again, and four failed.

**Cause.** A bucket keeps no trace of an object that has gone. A leader that has not seen its marker cannot know that it has stood, and one that has cannot know when a part went.

**Fix.** None. Counting every missing part as taken [called jobs done that were not](part-deleted-just-before-the-marker-passes-for-taken.md). Only a bucket's versions could tell, and most buckets keep none.

**Test.** `a_new_leader_does_not_publish_again_what_a_reader_has_moved_out_of_a_bucket` is expected to fail.

**Cost.** None.
