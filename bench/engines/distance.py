"""Prints as JSON how far one folder of ranks is from another, and fails if their vertices differ.

usage: distance.py RANKS EXPECTED [mean-is-one|array]

With `mean-is-one`, RANKS sum to the number of vertices, as GraphX's do. With `array`, they are webgraph-cli's: one for
each id up to the largest. Ids in no edge only scale the ranks of the others, so those are divided by their sum.
"""

import json
import sys

import numpy
from tables import read_answer


def read(folder):
    ranks = read_answer(folder)
    return ranks["id"].to_numpy(), ranks["value"].to_numpy()


def main(folder, expected_folder, form=None):
    expected_ids, expected = read(expected_folder)
    if form == "array":
        ranks = numpy.fromfile(f"{folder}/ranks.f64", dtype=">f8")[expected_ids]
        divisor = ranks.sum()
    else:
        ids, ranks = read(folder)
        if not numpy.array_equal(ids, expected_ids):
            sys.exit(f"{folder} and {expected_folder} rank different vertices")
        divisor = len(ids) if form == "mean-is-one" else 1
    errors = numpy.abs(ranks / divisor - expected)
    scaling = {"divided_by": divisor} if form == "array" else {}
    print(json.dumps({"worst_relative": (errors / expected).max(), "summed": errors.sum(), **scaling}))


if __name__ == "__main__":
    main(*sys.argv[1:])
