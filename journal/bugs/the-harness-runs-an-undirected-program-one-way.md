# `Harness` ran an undirected program on directed edges

**Harm:** a unit test computed on another graph than the job. **Status:** fixed. **Found by:** a tester of the promises that no check had reached.

**How it showed.** A program with `is_undirected` counted 1, 2 and 1 edges on a path in a job, and 1, 1 and 0 in the harness. A program that ended while it lumped its sinks passed there, and failed every job.

**Cause.** The harness asked the program's constants, and the engine its methods. The check of the lumping was in the engine alone.

**Fix.** The harness asks the same methods, and both call one check of the lumping.

**Test.** `edges_lead_both_ways_however_the_program_says_so` and `a_program_that_ends_while_it_lumps_its_sinks_fails_as_its_job_would`.

**Cost.** None.
