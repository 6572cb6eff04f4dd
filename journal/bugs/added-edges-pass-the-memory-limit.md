# Edges that are added in one partition take a worker past its memory limit

**Harm:** memory. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A hundred neighbouring vertices added 20 million edges in all. Their worker peaked at 271 MiB with `--memory 128MiB`, and the job then paused and advised about 165 MiB.
It keeps to the limit if those vertices are far apart. A hub that added as many edges peaked at 458 MiB with the advised 395, and its job was done.

**Cause.** `change::rewrite` lists and numbers the targets of all of a partition's added edges at once, and nothing admits that memory. By the code, `Senders::of` holds all removed edges likewise.

**Fix.** Added edges ask for their targets' fates in rounds of 131,072 for each partition, so the job is done within its limit. Removed edges are admitted before they are gathered.

**Test.** `test_added_edges_stay_within_the_memory_limit` and `test_edges_that_are_added_in_many_rounds_survive_a_loss`.

**Cost.** A change takes two more reductions, and two more exchanges for each further round. That has not been timed.

**An earlier attempt** reserved 24 bytes for each changed edge. It kept the peak at 87 MiB under a limit of 128, but only by refusing a job whose edges merge into ten thousand.
