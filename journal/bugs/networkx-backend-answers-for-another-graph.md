# The backend for NetworkX gave other answers than NetworkX

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** A subclass that stores the complement of its edges got wrong core numbers, which also spoilt NetworkX's own
`k_components`. The undirected view of a directed graph got wrong ranks, and weights of `float32` gave other distances. A `Decimal` as the
cutoff, weights whose sum overflows, and a weight function that fails on an edge out of reach raised where NetworkX answers.

**Cause.** The backend took every class and every kind of number, read PageRank's edges by another route than NetworkX does, and let the
engine's refusals through.

**Fix.** Each function reads edges by NetworkX's own route. The backend declines subclasses that change how a graph is read, one-sided
views, numbers whose sums or comparisons could differ, and whatever arguments the engine refuses.

**Test.** `test_numbers_that_networkx_treats_otherwise_are_declined`, `test_a_graph_that_is_not_simply_its_edges_is_declined` and
`test_an_undirected_view_whose_directions_differ_has_networkxs_answers`.

**Cost.** NetworkX computes those calls itself. An undirected view is read once more, to check it.
