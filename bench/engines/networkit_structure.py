"""NetworKit's counterparts of six programs, from tab-separated edges to Parquet. Prints its times.

usage: networkit_structure.py wcc|scc|kcore|lcc|triangles|louvain INPUT OUTPUT

Building its graph from SciPy's matrix takes a fraction of the time that `Graph.addEdges` does.
"""

import sys

import networkit
import numpy
import polars
from tables import adjacency_matrix, read_edges, run_timed


def load(folder: str, *, directed: bool) -> networkit.Graph:
    """Returns a graph without repeated edges or self-loops. An id that has only those is a node too."""
    edges = read_edges(folder)
    if not directed:
        edges = edges.select(source=polars.min_horizontal("*"), target=polars.max_horizontal("*"))
    matrix = adjacency_matrix(edges.filter(polars.col("source") != polars.col("target")))
    matrix.resize(2 * (max(edges.max().row(0)) + 1,))
    return networkit.graph.GraphFromCsr(matrix, directed=directed)


def compute(program: str, graph: networkit.Graph) -> numpy.ndarray | polars.Series:
    if program in ("wcc", "scc"):
        components = networkit.components
        search = (
            components.StronglyConnectedComponents if program == "scc" else components.ConnectedComponents
        )
        return polars.Series(search(graph).run().getPartition().getVector())
    if program == "louvain":
        return polars.Series(networkit.community.PLM(graph).run().getPartition().getVector())
    if program == "kcore":
        return scores(networkit.centrality.CoreDecomposition(graph))
    coefficients = scores(networkit.centrality.LocalClusteringCoefficient(graph, turbo=True))
    if program == "lcc":
        return coefficients
    degrees = scores(networkit.centrality.DegreeCentrality(graph))
    return numpy.asarray(numpy.rint(coefficients * degrees * (degrees - 1) / 2))


def scores(centrality: networkit.centrality.Centrality) -> numpy.ndarray:
    return numpy.array(centrality.run().scores(asarray=True))


def main(program: str, folder: str, output: str) -> None:
    run_timed(lambda: load(folder, directed=program == "scc"), lambda graph: compute(program, graph), output)


if __name__ == "__main__":
    main(*sys.argv[1:])
