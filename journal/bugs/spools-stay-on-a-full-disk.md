# Most spools stayed on a disk that another writer had filled

**Harm:** lost time, and a test that failed often. **Status:** fixed. **Found by:** CI.

**How it showed.** A test fills the scratch disk of a running job and waits for its spools to go. They stayed in 12 of 20 runs side by side.

**Cause.** Two threads watched the disk. One drops all spools. The other, which came with [an earlier fix](workers-that-share-a-small-disk-never-finish-loading.md), evicted only enough to end the shortage. Whenever that one looked first, the first saw no shortage.

**Fix.** A shortage now costs every spool that only a recovery would read, whoever sees it. The unchanged test then passed 40 of 40 runs.

**Test.** `all_shuffled_spools_leave_a_tight_disk_although_one_would_end_its_tightness`, and `spools_leave_room_on_their_disk_and_go_when_the_output_needs_more`.

**Cost.** After a shortage during the load, a rebuild reads more of the input again.
