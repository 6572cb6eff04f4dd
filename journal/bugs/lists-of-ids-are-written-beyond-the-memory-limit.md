# A worker passed `--memory` while it wrote long lists of string ids

**Harm:** memory. **Status:** fixed. **Found by:** reading the fix for [long ids](long-ids-are-written-beyond-the-memory-limit.md).

**How it showed.** Found during the fixes. A program in Rust left a list of 1,000 ids of 1,000 bytes at each of 1,000 vertices, which is 8 MB of values. With `--memory 96MiB` the peak was 117 MiB.
With 128 MiB and four threads, the job failed after its last superstep, and blamed the program.

**Cause.** A batch of rows was sized for one id in each cell, and all its lists were turned into strings at once.

**Fix.** The ids in a batch's lists are counted first. The batch is then written in pieces whose strings fit into 1 MiB, or that have one row.

**Test.** `long_lists_of_string_ids_are_written_within_the_memory_limit` and `rows_with_lists_are_cut_by_their_ids_and_none_is_left_out`.

**Cost.** With string ids, a program that writes lists of ids is asked for its columns once more. One cell is still held whole, so a single list must fit in memory a few times over.
