# Three gaps in the memory limit

**Harm:** time and memory. **Status:** two are fixed, and one is open with no test. **Found by:** a tester who ran jobs at their advised limits.

**A Python job whose call had a very large list failed after a loss,** with workers of 1,250 MiB, instead of pausing. The watchdog blamed a call that came within its margin of the limit, although the call had reserved that memory.
It now blames no call of a compiled program, since those are refused where they reserve. `the_engines_excess_memory_ends_only_the_attempt_of_a_library_and_asks_for_more` shows that. The tester's job was not run again.

**From 20 MiB, a weighted Parquet file needed three advices:** 47, 50 and 163 MiB. A worker that could not decode a page advised just enough for that page. It now advises twice that,
which `test_a_worker_that_cannot_read_a_file_is_advised_enough_to_count_the_graph` checks. Such a job can still need a second advice, as at `923f5424`, since a worker that cannot read the input cannot count its vertices.
Assuming two vertices for each row would be enough, but is 32 times the count of a web graph.

**`triangles` on a star with hashed ids peaked at 204 to 236 MiB under its advised 197,** and `923f5424` at 209. That job was not recorded, and we could not bring it about again.
Stars of one and three million leaves, in both directions, on one to eight workers of one to four threads, peaked at 47 to 67% of their advice in nine runs.
A star, a wheel and three hubs of two million edges, on two and four workers, each needed one advice and peaked at 58 to 68% of it.

A combiner's collections are also not reserved during a checkpoint if the program's values may grow.
