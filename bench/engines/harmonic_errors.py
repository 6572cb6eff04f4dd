"""Prints as JSON how far two estimates of harmonic centrality are from some exact values.

usage: harmonic_errors.py INPUT EXACT_FILE WEBGRAPH_OUTPUT LOCKSTEP_OUTPUT

EXACT_FILE keeps those values from one call to the next.
Each error is the root mean square of the relative errors.
"""

import json
import sys
from pathlib import Path

import networkit
import numpy
import polars
from tables import adjacency_matrix, read_answer, read_edges

SAMPLED_VERTICES = 48
# This is four standard deviations of a counter with 64 registers.
MOST_ERROR = 4 * 1.04 / 8


def search_exactly(folder: str) -> polars.DataFrame:
    edges = read_edges(folder).filter(polars.col("source") != polars.col("target"))
    ids = edges["target"].unique().sort().sample(SAMPLED_VERTICES, with_replacement=True, seed=1)
    transpose = networkit.graph.GraphFromCsr(adjacency_matrix(edges.select("target", "source")))
    hops = numpy.array(networkit.distance.SPSP(transpose, ids.to_list()).run().getDistances(asarray=True))
    return polars.DataFrame(
        {"id": ids, "exact": [(1 / row[(row > 0) & (row < len(row))]).sum() for row in hops]}
    )


def main(folder: str, exact_file: str, webgraph_output: str, lockstep_output: str) -> None:
    if not Path(exact_file).exists():
        search_exactly(folder).write_parquet(exact_file)
    rows = polars.read_parquet(exact_file).join(read_answer(lockstep_output), on="id")
    estimates = {
        "error": numpy.fromfile(f"{webgraph_output}/harmonic.f32", dtype=">f4")[rows["id"].to_numpy()],
        "lockstep_error": rows["value"].to_numpy(),
    }
    exact = rows["exact"].to_numpy()
    errors = {
        name: round(float(numpy.mean((it / exact - 1) ** 2) ** 0.5), 3) for name, it in estimates.items()
    }
    if not all(error <= MOST_ERROR for error in errors.values()):
        sys.exit(f"an estimate is too far from the exact values: {errors}")
    print(json.dumps(errors))


if __name__ == "__main__":
    main(*sys.argv[1:])
