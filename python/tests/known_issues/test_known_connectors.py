"""Open bugs in reading the folders and tables of other tools. Each has a page in `journal/bugs`."""

import json
import os
from contextlib import suppress
from pathlib import Path

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import lockstep


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the seeds' weights in the path are dropped")
def test_seeds_that_are_partitioned_by_weight_keep_their_weights_or_are_refused(tmp_path: Path) -> None:
    pq.write_to_dataset(pa.table({"id": [1, 2], "weight": [1, 9]}), tmp_path, partition_cols=["weight"])
    with suppress(lockstep.JobError):
        ranks = lockstep.pagerank([(1, 1), (2, 2)], seeds=tmp_path, workers=1)
        assert ranks.to_dict() == pytest.approx({1: 0.1, 2: 0.9})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the sizes are taken for the labels")
def test_labels_that_are_partitioned_by_value_keep_their_components_or_are_refused(tmp_path: Path) -> None:
    earlier = pa.table({"id": [10, 11, 20, 21], "value": [10, 10, 20, 20], "size": [2, 2, 2, 2]})
    pq.write_to_dataset(earlier, tmp_path, partition_cols=["value"])
    with suppress(lockstep.JobError):
        components = lockstep.wcc([(11, 12)], initial=tmp_path, workers=1)
        assert components.to_dict() == {10: 10, 11: 10, 12: 10, 20: 20, 21: 20}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an escaped name in the path is not recognised")
def test_edges_that_are_partitioned_by_an_escaped_name_keep_their_weights_or_are_refused(
    tmp_path: Path,
) -> None:
    edges = pa.table({"src": [1], "dst": [2], "Edge Weight": [7]})
    pq.write_to_dataset(edges, tmp_path, partition_cols=["Edge Weight"])
    with suppress(lockstep.JobError):
        assert lockstep.sssp(tmp_path, 1, workers=1).to_dict() == {1: 0, 2: 7}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="an earlier write's marker is believed")
def test_an_unfinished_append_of_sparks_is_refused(tmp_path: Path) -> None:
    for folder in "day=1", "day=2", "_temporary/0/_temporary/attempt_0001_m_000001_1":
        (tmp_path / folder).mkdir(parents=True)
    pq.write_table(pa.table({"src": [7], "dst": [8]}), tmp_path / "day=1/part-00000.parquet")
    (tmp_path / "_SUCCESS").touch()
    yesterday = (tmp_path / "_SUCCESS").stat().st_mtime - 24 * 3600
    for name in "day=1/part-00000.parquet", "_SUCCESS":
        os.utime(tmp_path / name, (yesterday, yesterday))
    pq.write_table(pa.table({"src": [1], "dst": [2]}), tmp_path / "day=2/part-00000.parquet")
    with pytest.raises(lockstep.JobError, match="_temporary"):
        lockstep.wcc(tmp_path / "day=2", workers=1)


@pytest.mark.xfail(strict=True, raises=lockstep.JobError, reason="an absolute path is put under the table's")
def test_a_shallow_clone_of_a_delta_table_is_read_or_refused_by_its_feature(tmp_path: Path) -> None:
    original, clone, commit = tmp_path / "original", tmp_path / "clone", f"_delta_log/{0:020}.json"
    deltalake.write_deltalake(original, pa.table({"src": [1], "dst": [2]}))
    actions = [json.loads(line) for line in (original / commit).read_text().splitlines()]
    for added in (it["add"] for it in actions if "add" in it):
        added["path"] = f"file:{original}/{added['path']}"
    (clone / commit).parent.mkdir(parents=True)
    (clone / commit).write_text("\n".join(map(json.dumps, actions)))
    with suppress(lockstep.UsageError):
        assert lockstep.wcc(clone, workers=1).to_dict() == {1: 1, 2: 1}


@pytest.mark.xfail(strict=True, raises=lockstep.UsageError, reason="a table without files is always refused")
def test_a_delta_table_without_pairs_keeps_the_earlier_labels(tmp_path: Path) -> None:
    deltalake.write_deltalake(tmp_path, pa.table({"src": [1], "dst": [2]}).slice(0, 0))
    assert lockstep.wcc(tmp_path, initial={1: 1, 2: 1}, workers=1).to_dict() == {1: 1, 2: 1}


@pytest.mark.xfail(strict=True, raises=lockstep.JobError, reason="a prepared graph takes no labels")
def test_a_prepared_graph_takes_earlier_labels_as_its_edges_do(tmp_path: Path) -> None:
    graph = lockstep.prepare([(2, 3)], tmp_path / "graph", workers=1)
    assert lockstep.wcc(graph, initial={1: 1, 2: 1}, workers=1).to_dict() == {1: 1, 2: 1, 3: 1}
