# Generating graphs, and checking answers

## A vertex's edges are a function of the seed and the vertex

Workers read a generated graph in place, so any range of vertices must be computable alone.
That ruled out, without building them, preferential attachment (each edge depends on all before it) and
R-MAT (an edge is cheap, but the edges of one vertex are not). Instead:

- **Power-law:** a vertex's place in a keyed permutation gives its out-degree as a difference of a
  cumulative distribution, so the degrees sum to exactly 16 a vertex. The exponent is 7/3 because that
  distribution needs only multiplication and square roots, which IEEE 754 rounds the same everywhere;
  `powf` is not bound to.
- **Web:** a page finds its site by following random cuts of the whole id range, each keyed by the range
  being cut. No table of sites exists.
- **Road:** a street's existence and weight are keyed by its two ends, so both directions agree.

Scale 24 as 64 text files, 16 cores of a busy machine, one run each:

| Graph | Edges | Seconds | Peak memory |
|---|---|---|---|
| web | 267,575,010 | 3.0 | 20 MB |
| power-law | 268,435,456 | 2.0 | 20 MB |
| road | 47,380,720 | 0.5 | 19 MB |

Files are written side by side, but each by one thread, so `--files 1` is serial.

## The reference is plain, and that is fast enough

The first version ([a later one](generated-input.md) needs far less memory) sorted all edges, looked ids up in a
hash table, and ran power iteration with Kahan sums, Dijkstra,
or union-find. It was checked against the answers of an unrelated C++ program, on that program's graphs
(16 cores of a busy machine, one run each):

| Check | Edges | Result | Seconds | Peak memory |
|---|---|---|---|---|
| `pagerank`, 50 iterations, `web24` | 268M | worst relative error 1.7e-13 | 23 | 10.2 GB |
| `checksum`, `kron24` | 268M | exact | 16 | 10.6 GB |
| `sssp`, `road24` | 47M | bit for bit | 11 | 3.4 GB |
| `wcc`, `kron18` | 4M | exact | 0.2 | 0.3 GB |

It shares the file readers with the engine, so it cannot see an edge that a reader drops. The end-to-end
tests therefore give the engine each input format and the reference only plain text, and read the outputs
with DuckDB, Polars and pyarrow as well.
