# On a wide cluster, resumable uploads passed the bounds on a report's size and on the store's requests

**Harm:** broken promise. **Status:** fixed. **Found by:** the simulator, and then the review of `2fdcd74` that listed the bugs.

**How it showed.** About one seed in seven of the simulation on 150 workers had reports of over 800 bytes against a bound of 400, or made too many requests in an attempt. That simulation had also been lengthened from 7 supersteps to 13, because the store's checkpoint came too late.

**Cause.** A resumable upload had a file for each partition at any size of cluster, and every report repeated the whole path of each.

**Fix.** A resumable upload begins with about 128 files in all, or one for each member, and every two further interruptions halve the files. Reports leave out the start and the end that a path shares with the one before, and the files of the graph that the log has. The simulation has 7 supersteps again, and the bounds are unchanged.

**Test.** `a_resumable_upload_of_a_large_job_has_few_files_until_it_is_interrupted_again`, `any_paths_come_back_and_a_further_file_in_a_folder_takes_a_few_bytes`, and the wide simulations.

**Cost.** The encoding of reports has changed. On a large cluster, an upload needs up to eight more interruptions to come down to a file for each partition.

**The tests today.** `a_resumable_upload_of_a_large_job_has_few_files_until_it_is_interrupted_again` was removed in `e9a28e3`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
