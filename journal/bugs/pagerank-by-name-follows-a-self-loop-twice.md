# PageRank that is run by name follows an undirected self-loop twice

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** On `networkx.Graph([(1, 2), (2, 2), (2, 3)])`, `lockstep.pagerank` and NetworkX give vertex 2 a rank of 0.574, and `lockstep.run("pagerank", graph)` gives it 0.632.

**Cause.** Only the method `Client.pagerank` makes such a graph directed.

**Fix.** The graph is made directed in the one function through which every call passes.

**Test.** `test_pagerank_that_is_run_by_name_follows_an_undirected_self_loop_once`.

**Cost.** None.
