# `louvain` merged all groups of a dense two-sided graph

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the promises that no check had reached.

**How it showed.** Each of 300 people scored each of 300 items. The job was done with one community and a modularity of 0, where NetworkX reaches 0.045. Graphs with three sides, and two-sided ones with a fifth of all possible edges, did the same.

**Cause.** A quarter to a half of the vertices move in one round, and all of one side judged by the same stale volumes. Nothing compared the modularity that a sweep had reached with what its moves had promised.

**Fix.** Each sweep makes that comparison, and a level that has spoilt twice what it has reached begins again with eight times the rounds, twice at most. [The page on Louvain](../louvain.md#moves-that-undo-each-other) has the rules that failed.

**Test.** `test_the_modularity_is_as_near_to_networkxs_as_is_promised`, on seven graphs.

**Cost.** Such graphs take four to ten times as many supersteps. Others take the same, and give the same communities.
