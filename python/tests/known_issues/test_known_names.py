"""Open bugs in judging an input by its names. Each test first shows the same call without its trigger."""

from pathlib import Path
from typing import Any

import pandas
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_known_upkeep import demand, known

import lockstep


def answer_unless_refused(program: Any, *arguments: Any, **options: Any) -> Any:
    try:
        return program(*arguments, workers=1, **options).to_dict()
    except (lockstep.JobError, lockstep.UsageError):
        return None


@known("some-names-of-vertices-and-weights-go-unnoticed")
@pytest.mark.parametrize("measure", ["layover_minute", "flight_hour", "term_month", "batch_size", "p_value"])
def test_a_weight_in_the_path_is_not_lost_for_its_unit(tmp_path: Path, measure: str) -> None:
    def distances(key: str) -> Any:
        table = pa.table({"src": [1, 2], "dst": [2, 3], key: [5, 7]})
        pq.write_to_dataset(table, tmp_path / key, partition_cols=[key])
        return answer_unless_refused(lockstep.sssp, tmp_path / key, 1)

    assert distances("layover") is None
    demand((found := distances(measure)) in (None, {1: 0, 2: 5, 3: 12}), found)


@known("some-names-of-vertices-and-weights-go-unnoticed")
def test_a_list_of_vertices_is_not_read_as_edges_for_its_name(tmp_path: Path) -> None:
    def distances(name: str) -> Any:
        (folder := tmp_path / name).mkdir()
        (folder / "roads.csv").write_text("1,2,5\n")
        (folder / f"{name}.csv").write_text("1,40,73\n2,41,74\n")
        return answer_unless_refused(lockstep.sssp, folder, 1)

    assert distances("nodes") is None
    demand((found := distances("node")) in (None, {1: 0, 2: 5}), found)


@known("weights-of-the-first-ids-in-a-series-become-ids")
@pytest.mark.parametrize("unknown", ["likes", 0])
def test_distinct_weights_in_a_named_series_are_no_ids(unknown: str | int) -> None:
    def shares(name: str | int | None) -> Any:
        seeds = pandas.Series({0: 3, 1: 1}, name=name)
        return answer_unless_refused(lockstep.pagerank, [(0, 1), (1, 3)], seeds=seeds, damping=0)

    assert shares(None) is None
    demand((found := shares(unknown)) is None or found[0] == 0.75, found)
