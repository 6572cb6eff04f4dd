# `--distinct` left a neighbour twice in a program that declares itself undirected

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Friendships were listed from both sides. A program with `undirected=True` still had each friend twice under `--distinct`, but once if the job had `--undirected` too.

**Cause.** A layout that adds reversed copies dropped the repeats of the directed edges first. That suits `cdlp`, which is defined on a directed graph, but a user's program declares that every edge leads both ways.

**Fix.** For a user's program the builder merges the edges, as it does with `--undirected`.

**Test.** `test_an_undirected_program_has_each_distinct_neighbour_once`.

**Cost.** None. Such a load saves a shuffle.
