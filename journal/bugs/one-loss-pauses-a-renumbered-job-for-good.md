# One loss paused a renumbered job for good, on as many workers with as much memory as it had run on

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Found during the fixes. A job had only just had the memory to find communities. One worker was lost before the graph was saved or copied, and an equal one replaced it. Both ways to build the graph again ran out of memory, and the job stayed paused, asking for larger workers.

**Cause.** Renumbering is optional in the first load, and goes by the memory that is free at the moment. A checkpoint makes it necessary, and the survivors needed a few MiB more than they had at first, [mostly because of how the input was dealt](survivors-are-dealt-more-input-than-in-the-first-load.md). The job had no further way to try.

**Fix.** If a whole team finds no room to load, and the store has no checkpoint, the job waits for larger workers for as long as starting over would cost. Then all members start new executors, once for each team, and load as they first did. A short team keeps its checkpoint and waits for workers. Since the deal was corrected, this is only a last resort.

**Test.** `a_whole_worker_set_that_finds_no_room_to_build_the_graph_again_gets_new_executors_once`, and `a_short_worker_set_that_finds_no_room_to_build_the_graph_again_keeps_its_checkpoint_on_the_peers` for the limit of the fix.

**Cost.** Such a job loses its checkpoint on the peers, and computes the supersteps before the loss again.
