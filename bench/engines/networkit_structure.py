"""NetworKit's counterparts of three programs, from tab-separated edges to Parquet. Prints the seconds as JSON.

usage: networkit_structure.py scc|kcore|lcc INPUT OUTPUT_FILE
"""

import json
import sys
import time

import networkit
import polars


def load(folder: str, *, directed: bool) -> networkit.Graph:
    """Polars reads the edges in parallel, and makes an undirected graph simple."""
    schema = {"a": polars.UInt64, "b": polars.UInt64}
    edges = polars.read_csv(f"{folder}/*.tsv", separator="\t", has_header=False, schema=schema)
    graph = networkit.Graph(max(edges.max().row(0)) + 1, directed=directed)
    if not directed:
        ends = {"a": polars.min_horizontal("a", "b"), "b": polars.max_horizontal("a", "b")}
        edges = edges.filter(polars.col("a") != polars.col("b")).select(**ends).unique().sort("a")
    graph.addEdges((edges["a"].to_numpy(writable=True), edges["b"].to_numpy(writable=True)))
    return graph


def main(program: str, folder: str, output: str) -> None:
    began = time.monotonic()
    graph = load(folder, directed=program == "scc")
    loaded = time.monotonic()
    if program == "scc":
        values = networkit.components.StronglyConnectedComponents(graph).run().getPartition().getVector()
    elif program == "kcore":
        values = networkit.centrality.CoreDecomposition(graph).run().scores()
    else:
        values = networkit.centrality.LocalClusteringCoefficient(graph, turbo=True).run().scores()
    polars.DataFrame({"value": values}).with_row_index("id").write_parquet(output, compression="snappy")
    print(json.dumps({"load": round(loaded - began, 2), "total": round(time.monotonic() - began, 2)}))


if __name__ == "__main__":
    main(*sys.argv[1:])
