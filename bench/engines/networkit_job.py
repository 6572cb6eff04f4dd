"""NetworKit's own PageRank, from tab-separated edges to Parquet. Prints the seconds of each phase as JSON.

usage: networkit_job.py INPUT OUTPUT ITERATIONS spread|drop    (what becomes of dangling rank)

NetworKit's own reader is serial and drops repeated edges, so Polars reads and sorts them in parallel.
"""

import json
import sys
import time
from pathlib import Path

import networkit
import numpy
import polars
import scipy.sparse
from tables import read_edges

DANGLING = {
    "spread": networkit.centrality.SinkHandling.DistributeSinks,
    "drop": networkit.centrality.SinkHandling.NoSinkHandling,
}


def load(folder):
    """Returns the graph, and the id of each of its nodes."""
    edges = read_edges(folder)
    if not edges["source"].is_sorted():
        edges = edges.sort("source")
    sources, targets = edges["source"].to_numpy(), edges["target"].to_numpy()

    # An id without edges is not a vertex, but would be a node and take a share of the rank.
    out_degrees = numpy.bincount(sources, minlength=int(targets.max()) + 1)
    is_vertex = out_degrees > 0
    is_vertex[targets] = True
    ids = numpy.flatnonzero(is_vertex)
    if len(ids) < len(is_vertex):
        targets = (numpy.cumsum(is_vertex) - 1)[targets]

    # Built from its arrays, the matrix keeps repeated edges apart.
    offsets = numpy.concatenate([[0], numpy.cumsum(out_degrees[ids])])
    matrix = scipy.sparse.csr_array((numpy.ones(len(targets)), targets, offsets), shape=(len(ids), len(ids)))
    return networkit.graph.GraphFromCsr(matrix, directed=True), ids


def main(folder, output, iterations, dangling):
    began = time.monotonic()
    graph, ids = load(folder)
    loaded = time.monotonic()

    pagerank = networkit.centrality.PageRank(graph, damp=0.85, tol=0, distributeSinks=DANGLING[dangling])
    pagerank.maxIterations = int(iterations)
    pagerank.run()
    computed = time.monotonic()

    Path(output).mkdir()
    # The scores come as a memory view, which Polars would copy one Python object at a time.
    ranks = polars.DataFrame({"id": ids, "value": numpy.asarray(pagerank.scores(asarray=True))})
    ranks.write_parquet(f"{output}/part-0.parquet", compression="snappy")
    written = time.monotonic()
    print(json.dumps({"load": loaded - began, "compute": computed - loaded, "write": written - computed}))


if __name__ == "__main__":
    main(*sys.argv[1:])
