# A coordinator without a note serves an old copy under an unlisted disk

**Harm:** lost data. **Status:** a documented limit. **Found by:** a review of the code and the manual.

**How it showed.** A missing mount uncovers an old copy of the store. A coordinator on a machine that has never served the store, and whose `/etc/fstab` lacks the disk, leads there.

**Why it stays.** A running worker that has seen a longer log could object, but it sees just the same after a store has been put back from a snapshot of the file system. Workers then rightly join the new leader, as `the_work_of_an_attempt_that_the_log_has_lost_counts_in_no_other_of_its_number` requires. Only an operator can tell the two apart, and asking would be a new step in every such restore. Nothing was built, and no test can expect one answer for both.
