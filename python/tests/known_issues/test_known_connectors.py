"""Open bugs in reading the folders and tables of other tools. Each has a page in `journal/bugs`."""

import json
from contextlib import suppress
from pathlib import Path

import deltalake
import pyarrow as pa
import pytest

import lockstep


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


@pytest.mark.xfail(strict=True, raises=lockstep.JobError, reason="prepared strings take no labels")
def test_a_prepared_graph_takes_earlier_labels_as_its_edges_do(tmp_path: Path) -> None:
    graph = lockstep.prepare([("b", "c")], tmp_path / "graph", workers=1)
    labels = lockstep.wcc(graph, ids="string", initial={"a": "a", "b": "a"}, workers=1)
    assert labels.to_dict() == dict.fromkeys("abc", "a")
