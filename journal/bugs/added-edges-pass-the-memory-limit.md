# Edges that are added in one partition take a worker past its memory limit

**Harm:** memory. **Status:** open. **Found by:** a tester of the core.

**How it showed.** A hundred neighbouring vertices added 20 million edges in all. Their worker peaked at 271 MiB with `--memory 128MiB`, and the job then paused and advised about 165 MiB.
It keeps to the limit if those vertices are far apart. A hub that added as many edges peaked at 458 MiB with the advised 395, and its job was done.

**Cause.** `change::rewrite` lists and numbers the targets of all of a partition's added edges at once, and nothing admits that memory. By the code, `Senders::of` holds all removed edges likewise.

**Fix.** None yet.

**Test.** `test_added_edges_stay_within_the_memory_limit`, which is expected to fail for neighbouring vertices.

**Cost.** None.

**An attempt.** Reserving 24 bytes for each changed edge of the largest partitions, at the start of `rewrite`, kept the peak at 87 MiB under a limit of 128. That needs every superstep to be guarded, and the refusal then panicked in a call that has since been removed. It has not been tried again.
