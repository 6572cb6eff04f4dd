"""Writes each edge of tab-separated files once, as Parquet. Prints as JSON their number and the largest id.

usage: distinct_edges.py INPUT OUTPUT
"""

import json
import sys

import polars


def main(folder, output):
    schema = {"source": polars.UInt32, "target": polars.UInt32}
    edges = polars.read_csv(f"{folder}/*.tsv", separator="\t", has_header=False, schema=schema)
    # Sorting one column of pairs takes far less memory than hashing two.
    pair = polars.col("source").cast(polars.UInt64) * 2**32 + polars.col("target")
    pairs = edges.select(pair).to_series().sort().unique(maintain_order=True)
    polars.DataFrame({"source": pairs // 2**32, "target": pairs % 2**32}).write_parquet(output)
    print(json.dumps({"edges": len(pairs), "largest_id": max(edges.max().row(0))}))


if __name__ == "__main__":
    main(*sys.argv[1:])
