# Preparing an undirected graph from NetworkX doubled its self-loops, and so changed its ranks

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The loop was followed once by `pagerank(graph)`, and twice after `prepare` or with `undirected=True`.

**Cause.** Only `pagerank` without that option gave the engine the loop once.

**Fix.** `undirected=True` changes nothing for a graph that is undirected. Other programs count such a loop at both ends, so no prepared
graph suits all, and `prepare` refuses it and names both ways to choose.

**Test.** `test_pagerank_follows_an_undirected_self_loop_once_however_the_graph_is_given`.

**Cost.** Preparing such a graph needs `graph.to_directed()`, or its edges and nodes with `undirected=True`. The advice at first left out the
nodes, so following it lost the isolated ones; `test_the_advice_for_counting_a_self_loop_twice_keeps_isolated_nodes` follows it now.
