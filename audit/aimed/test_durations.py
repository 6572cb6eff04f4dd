"""Weights that are durations of pandas. Put version 2 on `PYTHONPATH`, which keeps them in its own way."""

import numpy as np
import pandas
import pytest

import lockstep


@pytest.mark.parametrize("unit", ["s", "ms"])
def test_the_rows_of_a_frame_have_the_weights_of_the_frame(unit: str) -> None:
    frame = pandas.DataFrame({"src": [1, 2], "dst": [2, 3], "weight": np.array([5, 7], f"m8[{unit}]")})
    right = {1: 0, 2: 5, 3: 12}
    assert lockstep.sssp(frame, 1, workers=1).to_dict() == right
    for rows in frame.to_dict("records"), list(frame.itertuples(index=False)), frame.astype(object):
        assert lockstep.sssp(rows, 1, workers=1).to_dict() == right
