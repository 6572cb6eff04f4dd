"""Prints the modularity of each answer, as a JSON list of pairs.

usage: modularity.py INPUT ANSWER...

The first of a pair counts every edge, as Lockstep does. The second leaves out self-loops and repeated edges,
as the graph that NetworKit is given does.
"""

import json
import sys

import numpy
import polars
from tables import read_answer, read_edges


def modularity(edges: polars.DataFrame, answer: polars.DataFrame) -> float:
    labels = numpy.zeros(answer["id"][-1] + 1, numpy.int64)
    labels[answer["id"].to_numpy()] = answer["value"].to_numpy()
    sources, targets = (labels[column.to_numpy()] for column in edges)
    shares = numpy.bincount(numpy.concatenate([sources, targets])) / (2 * len(edges))
    return float(numpy.mean(sources == targets) - numpy.sum(shares**2))


def main(folder: str, *answers: str) -> None:
    edges = read_edges(folder)
    pairs = edges.select(source=polars.min_horizontal("*"), target=polars.max_horizontal("*"))
    simple = pairs.filter(polars.col("source") != polars.col("target")).unique()
    print(
        json.dumps(
            [[modularity(it, answer) for it in (edges, simple)] for answer in map(read_answer, answers)]
        )
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
