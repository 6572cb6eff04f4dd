"""Prints as JSON how far one folder of ranks is from another, and fails if their vertices differ.

usage: distance.py RANKS EXPECTED [mean-is-one]    (RANKS sum to the number of vertices, as GraphX's do)
"""

import json
import sys

import numpy
import polars


def read(folder):
    ranks = polars.read_parquet(f"{folder}/part-*.parquet").cast({"id": polars.UInt64}).sort("id")
    return ranks["id"].to_numpy(), ranks["value"].to_numpy()


def main(folder, expected_folder, *mean_is_one):
    (ids, ranks), (expected_ids, expected) = read(folder), read(expected_folder)
    if not numpy.array_equal(ids, expected_ids):
        sys.exit(f"{folder} and {expected_folder} rank different vertices")
    errors = numpy.abs(ranks / (len(ids) if mean_is_one else 1) - expected)
    print(json.dumps({"worst_relative": (errors / expected).max(), "summed": errors.sum()}))


if __name__ == "__main__":
    main(*sys.argv[1:])
