# A Python job failed for good after a loss, because the engine's own memory was blamed on the program

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A program with a combiner and a wide message lost one of three workers. The two others had just enough memory by the budget, and the job failed with "the program ran out of its worker's memory".

**Cause.** The budget for a thread did not grow with the width of a message, though its totals, its tray and its frames do. The guard took any resident memory over the limit for the program's.

**Fix.** The budget counts those buffers. If no call is the culprit, the guard first has freed memory returned. If a library's executor is still over the limit, it gives the attempt up with a larger footprint, so the job moves or pauses with its checkpoints.

**Test.** `the_engines_excess_memory_ends_only_the_attempt_of_a_library_and_asks_for_more`.

**Cost.** A program whose combined messages have more than eight bytes is asked for more memory: 12 MiB a thread for 40 bytes, or more if a partition has over 65,536 vertices.
