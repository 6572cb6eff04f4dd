# One full or hung scratch disk ended all checkpoints in silence

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of checkpoints.

**How it showed.** A job computed on without saving and named no obstacle, so the next loss cost all that work. Segments of incomplete checkpoints filled the other disks.

**Cause.** Nobody heard of a refused segment or a hung read. Files in memory were freed by the thread that was stuck in the disk. Checkpoints that the store had kept their room.

**Fix.** A worker reports a segment that it has missed. The leader releases that checkpoint, has the worker shed what the store has, names it as the obstacle, and replaces it with a spare if that lasts. A file on which the disk hangs for 10 s is reported as unreadable. Memory is freed at once.
At first the transfer that hung on such a file kept its place if other workers had fragments of the segment, so saving could still end in silence. It now counts as failed.

**Test.** `transfers_that_hang_on_a_file_fail_and_are_tried_again_from_other_sources`, `a_member_that_keeps_no_segment_is_named_and_then_replaced_and_no_files_pile_up`, `a_checkpoint_that_the_store_has_gives_way_to_a_new_segment` and `a_file_on_which_the_disk_hangs_is_reported_as_unreadable`. The simulator's `--bad-disks` failed on this before the fix.

**Cost.** Each bad disk costs one rollback.
