# A program whose edges lead both ways got each edge of a symmetric matrix twice

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. `examples/kcore.py` gave a triangle in a symmetric Matrix Market file the core number 4, and 2 with `--undirected`.

**Cause.** The reader mirrored the entries unless the job had that option, and the load then added the reversed copies that the program asks for.

**Fix.** A user's program that declares `undirected=True` or `Edges::Both` reads such a matrix as with the option. It refuses a graph that was
prepared from one without the option, since that no longer tells an entry from its mirror image. `wcc` and `cdlp` are defined on directed edges,
and keep their answers.

**Test.** `a_program_whose_edges_lead_both_ways_gets_each_edge_of_a_symmetric_matrix_once`.

**Cost.** For such a program, a symmetric matrix must be prepared with `--undirected`, and a skew-symmetric one is refused if the program reads weights.
