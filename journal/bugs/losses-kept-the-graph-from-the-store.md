# Losses that came faster than a file of the graph was saved kept every checkpoint from the store

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** One worker was restarted every 3 s, and the graph took 8 s to save. The store got nothing however long the job ran, so any two losses together made it start over.

**Cause.** A member put all of its unsaved partitions, up to 64 MiB, in one file, and each new attempt began that file again. A member that had rebuilt its partitions also saved them again although the store had them, ahead of any checkpoint.

**Fix.** Each attempt writes files half as large as the one before, down to one partition. This goes by the attempt's number, so it holds for a spare too. A rebuilt partition is saved again only if its file was found damaged, or if the job has no checkpoint that fixes the ids.

**Test.** `each_attempt_that_finds_the_graph_unsaved_writes_smaller_files_even_on_a_spare` and `partitions_that_the_store_has_are_not_saved_again_ahead_of_a_checkpoint_after_a_rebuild`.

**Cost.** A job that has early losses or moves saves its graph in more files, at most one for each partition.
