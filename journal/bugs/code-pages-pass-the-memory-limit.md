# The pages of the binary took a worker beyond a small memory limit

**Harm:** memory. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. With `--memory 72MiB`, `lcc` on a graph with a hub peaked at 68 MiB from the binary as it was linked, and at 75 MiB from a copy of the same file.

**Cause.** A worker and its executor kept every page of the binary that they had ever used, and the kernel maps many pages around each. How many depends on how the file came into its cache. They came to 36 and 44 MiB, although the budget has only 32 MiB for them and for the least buffers.

**Fix.** Before a stage that may need all of its memory, the executor unmaps the binary's code and constants. Those that the stage uses come back from the page cache. The peaks are now 62 and 69 MiB.

**Test.** `a_stage_that_is_short_of_memory_does_not_keep_the_pages_of_the_binary_that_earlier_ones_used`, and `hubs_and_dense_cores_are_clustered_and_labelled_within_the_memory_limit`, whose limit is unchanged.

**Cost.** A few hundred page faults in each stage, and only for a worker that is short of memory.

**Again.** When changing the graph added 3 MB to the development binary, that test peaked at 72.3 MiB. The worker itself now unmaps what it used to start.
The linked binary's peak fell from 70 to 73 MiB to 67 or 68, and that of a fresh copy from 82 to 84 to 76 to 78, which is still too much.

**What remains.** A fresh copy of the development binary still shows 69 to 74 MiB under a limit of 72. Only 26 MiB of that is the processes' own. The rest is pages of files: 19 MiB in the worker and
32 in the executor. Both map the same binary, so their sum counts many pages twice, whereas a cgroup counts them once and can take them back. A release binary shows 55 MiB.
Unmapping the code every 50 ms near the limit, and declining huge pages in the worker, gained no more than runs differ by, and were not kept. No test fails every time, since it depends on the page cache.
