# After a restore of the store, a frozen executor of a lost attempt could overwrite a file of the attempt that took its number

**Harm:** wrong answer. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading; it was not brought about on real processes. Two attempts of one number chose the same paths for their graph, their checkpoints and their staged parts. An upload of the lost one that ended late would replace a logged file with a sound file of another run. In a job that settles, two runs differ at the same superstep, so a restore from that mixture could lose messages.

**Cause.** A path had the attempt's number and the writer's rank, and a log that has lost its tail gives out the same numbers again.

**Fix.** The name of each saved file, and of each folder in the staging, also has 32 bits of the id of the leader that logged its attempt. No leader outlives a restore that takes one of its entries.

**Test.** `attempts_that_have_one_number_and_different_authors_write_no_file_in_common` and `attempts_that_have_one_number_and_different_authors_stage_in_different_folders`.

**Cost.** Each path is up to 11 bytes longer. Saved files with the earlier names are still read and deleted.
