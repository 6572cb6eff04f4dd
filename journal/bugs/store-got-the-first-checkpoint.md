# The store's first checkpoint was of superstep 1, however late it arrived

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs, starting from a limit that the documents admitted.

**How it showed.** With a slow store, two workers that were killed together just after the store's first checkpoint cost nearly all supersteps. In all three runs on 800 workers, that checkpoint was the only one.

**Cause.** The first checkpoint was ordered at once, and waited behind the graph. The next interval counted from its completion, and was at least as long as its upload. The cost that sets the interval also counted the copy to the peers once for every turn of uploads, which is 25 times on 800 workers.

**Fix.** The coordinator orders the first checkpoint once the log has the whole graph, and tells the members when that is. With `--checkpoint-every`, no upload begins before then, and each checkpoint replaces the one that waits. An interval counts from the last order, and the copy counts once.

PageRank ran for 1,500 iterations on 67 million edges and 256 workers of one machine, with the store so limited that saving the graph took over a third of the job.
An upload of a checkpoint then lasted about 95 supersteps. At superstep 1,050 an owner was killed together with its holder. The two commits took turns, and every answer was verified.

| Three runs each | `2fdcd74` | `fceaff3` |
|---|---|---|
| The superstep of the store's first checkpoint | 1, 1, 1 | 591, 615, 620 |
| The job's superstep when that arrived | 564, 646, 610 | 681, 709, 716 |
| Supersteps redone for the two losses | 254, 260, 200 | 154, 117, 208 |

So the store now lags by at most about two uploads. Its first checkpoint comes one upload later, and is worth 600 supersteps instead of one.

**Test.** `a_checkpoint_goes_to_the_store_before_the_rest_of_the_graph`, `the_first_checkpoint_is_uploaded_before_the_graph_and_the_next_when_it_is_affordable`, `a_checkpoint_that_took_longer_than_the_interval_is_soon_followed_by_the_next` and `the_copy_to_the_peers_counts_once_however_many_turns_the_upload_takes`. The simulator checks every checkpoint against the superstep at which the graph was saved.

**Cost.** A slow store may now be kept busy nearly all the time, within its permits and `--store-bandwidth`. Uploads are still paced to 3% of the job's time. The first checkpoint comes up to a superstep later. Orders and reports each have a new field.

**The tests today.** `the_copy_to_the_peers_counts_once_however_many_turns_the_upload_takes` was removed in `efe4f0e`, with the executors' copies of state, which [files on the workers](../checkpoints-outlive-processes.md) have replaced.
