"""Open bugs in reading the folders and tables of other tools. Each has a page in `journal/bugs`."""

from pathlib import Path

import pytest

import lockstep


@pytest.mark.xfail(strict=True, raises=lockstep.JobError, reason="prepared strings take no labels")
def test_a_prepared_graph_takes_earlier_labels_as_its_edges_do(tmp_path: Path) -> None:
    graph = lockstep.prepare([("b", "c")], tmp_path / "graph", workers=1)
    labels = lockstep.wcc(graph, ids="string", initial={"a": "a", "b": "a"}, workers=1)
    assert labels.to_dict() == dict.fromkeys("abc", "a")
