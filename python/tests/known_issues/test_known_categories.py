"""Open bugs in reading durations that are a column's categories. Each test first runs without its trigger."""

from datetime import timedelta
from typing import Any

import pandas
import pyarrow as pa
import pytest
from test_known_upkeep import demand, known

import lockstep

ENDS = {"source": [1, 1, 3], "target": [2, 3, 2]}
LENGTHS = [900, 200, 300]
DISTANCES = {1: 0, 2: 500, 3: 200}


def distances_or_error(edges: Any) -> Any:
    try:
        return lockstep.sssp(edges, 1, workers=1).to_dict()
    except (lockstep.UsageError, AttributeError) as error:
        return error


@known("some-categories-of-durations-are-refused")
@pytest.mark.parametrize("name", ["weight", "unused"])
def test_arrows_durations_may_be_categories(name: str) -> None:
    durations = pandas.Series(pa.array(LENGTHS, pa.duration("s")), dtype=pandas.ArrowDtype(pa.duration("s")))
    edges = pandas.DataFrame(ENDS | {"weight": LENGTHS, name: durations})
    assert distances_or_error(edges) == DISTANCES
    demand((found := distances_or_error(edges.astype({name: "category"}))) == DISTANCES, found)


@known("some-categories-of-durations-are-refused")
def test_categories_of_durations_need_no_series_around_them() -> None:
    categories = pandas.Index([timedelta(microseconds=it) for it in LENGTHS], dtype=object)
    weights = pandas.Categorical.from_codes([0, 1, 2], categories)
    assert distances_or_error(ENDS | {"weight": pandas.Series(weights)}) == DISTANCES
    demand((found := distances_or_error(ENDS | {"weight": weights})) == DISTANCES, found)
