# Python objects as input, and one meaning for a program

Issue 15 listed five ways in which the Python package succeeded with a wrong answer. Of the first 116 tests written
for it (`test_inputs.py` and `test_agreement.py`), 106 failed on the old code, some only for the wording of a refusal.

## Reading an object

The package used to iterate over whatever it did not know, and took the fields by position. A NetworkX graph gives its nodes
when it is iterated over, a dictionary its keys, and a matrix its rows, so each became some graph.

| Option | Result |
|---|---|
| Guess from the values, such as a square array of zeros and ones | `[[0, 1], [1, 0]]` is valid in three ways, and the meaning would change with the data |
| Refuse every object without column names | A list of tuples is the first example in the docs, and has only one usual meaning |
| **Decide by type and shape alone, and refuse where two conventions meet** | Chosen. A refusal names the call for each meaning |

Names go through to Parquet, so the engine's one rule chooses among them. An uncompiled run has no engine. Rather than hold a
second copy of the rule, it knows only `source`, `target` and `weight`, and otherwise asks for `columns`.

- Arrow turns pandas' NaN into null, which is a weight of 1. A gap in a pandas column of floats cannot be told from a NaN, so
  it now stays NaN and fails the job. A gap in a column of integers cannot have been a NaN, and stays null.
- A zero that a sparse matrix stores is an edge to `scipy.sparse.csgraph`, but no edge once the matrix is dense. It is refused.
- An undirected NetworkX graph becomes `undirected=True`. Writing both directions would make a program that is itself undirected
  count each edge twice. The option counts a self-loop twice, as `Graph.degree` does, but `networkx.pagerank` counts it once.
  So for PageRank alone, a graph with self-loops is given in both directions.

## The order of messages and edges

We expected that only the uncompiled run needed a sort. The compiled run was wrong too, in two ways.

**Records were sorted by their bits,** which puts negative numbers after positive ones. The same happened to a plain message
if the *value* was a record, because the pair of sizes chooses how messages are held. Each field is now held as a key that sorts
like its number.

**A vertex's edges came in the order of the layout's rows,** which depends on how the graph is cut. A program that takes
`vertex.edges[0].target` gave another answer on 3 workers than on 1 for 3,812 of the 16,377 vertices of `generated:web?scale=14`.
It now differs for none. Rust programs had the same fault.

| Option | Cost |
|---|---|
| Sort a vertex's edges in each call | A program that reads one edge of a hub would pay for all of them |
| Sort every index of edges by sender | Programs that never read their edges would pay for an order that they do not see |
| **Build the index in order of target, only for programs that read their edges** | Chosen. It merges a block's 17 classes of rows, and needs no more memory |

These are seconds of computing on 4.1 million edges, for three runs of a development build on a very busy machine. They show only
that neither change costs a multiple.

| Program | Before | After |
|---|---|---|
| Three supersteps of records without a combiner | 3.40, 2.88, 2.94 | 3.09, 3.13, 3.78 |
| One superstep that reads every edge | 0.25, 0.23, 0.22 | 0.26, 0.25, 0.36 |

Of the built-in programs only `pagerank --weighted` reads its edges, to add up their weights, so it pays for the merge once, in
superstep 0. Plain PageRank does not reach the merge. These are seconds of computing for 20 iterations on 8.3 million edges,
under the same conditions.

| Program | Before | After |
|---|---|---|
| `pagerank` | 0.52, 0.46, 0.55 | 0.65, 0.50, 0.58 |
| `pagerank --weighted` | 0.98, 0.78, 0.88 | 1.14, 0.99, 1.25 |

## A second pass over the messages

Giving the messages again would mean holding all of a vertex's in memory, or reading spilled runs twice. It would be free with a
combiner, but a program would then break when its combiner is taken away. So a second pass always raises. The flag is a word
on the library's own stack, and the C interface did not change.
