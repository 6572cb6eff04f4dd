"""Reads edges and writes answers for the libraries that do neither in parallel."""

import json
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy
import polars
import scipy.sparse


def read_edges(folder: str) -> polars.DataFrame:
    """Returns the columns `source` and `target` of a folder of tab-separated files."""
    names = ["source", "target"]
    types = dict.fromkeys(names, polars.UInt32)
    rows = polars.scan_csv(
        f"{folder}/*.tsv",
        separator="\t",
        has_header=False,
        new_columns=names,
        schema_overrides=types,
        extra_columns="ignore",
    )
    return rows.select(names).collect()


def read_answer(folder: str) -> polars.DataFrame:
    return polars.read_parquet(f"{folder}/part-*.parquet").cast({"id": polars.UInt64}).sort("id")


def adjacency_matrix(edges: polars.DataFrame) -> scipy.sparse.csr_array:
    """Returns a matrix with a row for each id up to the greatest. Repeated edges are one entry."""
    size, ends = max(edges.max().row(0)) + 1, tuple(column.to_numpy() for column in edges)
    return scipy.sparse.csr_array((numpy.ones(len(edges), bool), ends), shape=(size, size))


def run_timed(load: Callable[[], Any], compute: Callable[[Any], Any], output: str) -> None:
    """Writes the value that `compute` gives each id up to the greatest, and prints the times as JSON."""
    began = time.monotonic()
    graph = load()
    loaded = time.monotonic()
    values = compute(graph)
    computed = time.monotonic()
    Path(output).mkdir()
    answer = polars.DataFrame({"value": values}).with_row_index("id")
    answer.write_parquet(f"{output}/part-0.parquet", compression="snappy")
    print(
        json.dumps(
            {"load": loaded - began, "compute": computed - loaded, "write": time.monotonic() - computed}
        )
    )
