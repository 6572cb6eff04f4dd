"""SciPy's connected components, from tab-separated edges to Parquet. Prints its times.

usage: scipy_components.py wcc|scc INPUT OUTPUT
"""

import sys

from scipy.sparse.csgraph import connected_components
from tables import adjacency_matrix, read_edges, run_timed


def main(program: str, folder: str, output: str) -> None:
    connection = {"wcc": "weak", "scc": "strong"}[program]
    run_timed(
        lambda: adjacency_matrix(read_edges(folder)),
        lambda matrix: connected_components(matrix, connection=connection)[1],
        output,
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
