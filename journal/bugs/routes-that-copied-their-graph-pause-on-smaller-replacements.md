# Routes that copied their graph pause on smaller replacements

**Harm:** a job stops until larger workers come. **Status:** open. **Found by:** a tester of the core.

**How it showed.** `sssp --pairs --paths` began on eight workers of 1 GiB, which each copied the graph. They were replaced by eight of 112 MiB, and the job paused for memory. The same command runs on those eight with a divided graph.

**Likely cause.** `Router::start` insists on the copy if the checkpoint was taken with one, although that holds only the answers and which searches are done. The divided way also assumes that those searches are the first ones.

**Test.** `test_routes_go_on_with_a_divided_graph_on_smaller_replacements` is expected to fail. It runs only with `--runxfail`.
