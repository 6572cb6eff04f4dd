# A job that fitted its scratch disk without checkpoints lost sound workers again and again with them

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs, starting from a limit that the documents admitted.

**How it showed.** Four workers shared a disk with 15% more room than `lcc` takes with `--checkpoint-every 0`. With default options and no fault, the disk filled, workers were evicted as unfit, and the job rolled back without end.

**Cause.** A spilled run cannot be deleted while a snapshot refers to it, so old runs took up scratch space, as did the copies for other workers. A spill that found no room gave the attempt up without freeing either.

**Fix.** Such a spill now waits while its member lets go of the spools, copies and snapshots that take scratch space. A snapshot that is on its way to the store stays until it is there, so the store still gets its checkpoints. Each member of a job that can spill also watches its disk, since the one that needs the room may be another. Ending the attempt and saving less in the next was considered and not built: a restore needs room for the messages twice, and one worker's full disk would have cost the checkpoint on the peers.

**Test.** `checkpoints_give_their_scratch_space_up_to_messages`. The fix has since been [made again](../kept-files.md#what-failed) for the files that workers keep.

**Cost.** On a disk that is this tight, a superstep may wait for an upload, and a loss may go back to the store's checkpoint. A worker whose disk stays full is left out three seconds later than before.
