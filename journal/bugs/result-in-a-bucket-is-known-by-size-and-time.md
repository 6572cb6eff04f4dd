# A Python result in a bucket could give the rows of a later job

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. That took a part of the same size, written within the same second.

**Cause.** A result knew its files by their sizes and times, and a bucket may give whole seconds.

**Fix.** In a bucket it also notes each part's ETag, and checks that before and after each read.

**Test.** `a_result_in_a_bucket_is_not_read_from_a_later_part_of_the_same_size_and_time`.

**Cost.** One small request for each part when a result is made, and two or three in each read.

**The tests today.** `a_result_in_a_bucket_is_not_read_from_a_later_part_of_the_same_size_and_time` has become `a_result_in_a_bucket_is_not_read_from_a_later_part_of_the_same_size`.
