"""Fails unless a peer's answer is Lockstep's. The peer's may have further rows, for ids that are in no edge.

usage: same_answer.py labels|numbers ANSWER EXPECTED

With `labels`, the peer may name its components in any way.
"""

import sys

import numpy
import polars
from tables import read_answer


def main(form: str, folder: str, expected_folder: str) -> None:
    answer, expected = read_answer(folder), read_answer(expected_folder)
    if form == "labels":
        answer = answer.with_columns(value=polars.col("id").min().over("value"))
    values = (
        expected.select("id").join(answer, on="id", how="left", maintain_order="left")["value"].to_numpy()
    )
    is_same = numpy.isclose(values, expected["value"].to_numpy(), rtol=1e-12, atol=0)
    if not is_same.all():
        sys.exit(f"{folder} and {expected_folder} differ at {(~is_same).sum()} vertices")


if __name__ == "__main__":
    main(*sys.argv[1:])
