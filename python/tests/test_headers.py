"""Telling a header from a row. Each test first runs without its trigger."""

from pathlib import Path
from typing import Any

import pytest

import lockstep


def folder_of(folder: Path, *parts: str) -> Path:
    """Names the parts and marks the folder as a job does."""
    folder.mkdir()
    for nth, text in enumerate(parts):
        (folder / f"part-{nth:05}.csv").write_text(text)
    (folder / "_SUCCESS").touch()
    return folder


def components_unless_refused(edges: Any, **options: Any) -> Any:
    try:
        return lockstep.wcc(edges, workers=1, **options).to_dict()
    except lockstep.JobError:
        return None


def test_parts_are_not_read_against_the_commented_header_beside_them(tmp_path: Path) -> None:
    header, row = "# weight,source,target\n", "5,11,12\n"
    right = components_unless_refused(folder_of(tmp_path / "whole", header + row))
    assert right == {11: 11, 12: 11}
    found = components_unless_refused(folder_of(tmp_path / "apart", header, row))
    assert found in (None, right), found


@pytest.mark.parametrize("rows", ["", "x,1\nz,\n"], ids=["no rows", "a gap"])
def test_a_header_in_the_first_part_is_no_vertex(tmp_path: Path, rows: str) -> None:
    def has_the_header(name: str, rows: str) -> bool:
        vertices = folder_of(tmp_path / name, f"url,clicks\n{rows}", "y,2\n")
        return "url" in (components_unless_refused([("a", "b")], vertices=vertices) or ())

    assert not has_the_header("numbers", "x,1\nz,3\n")
    assert not has_the_header("others", rows), "the header has become a vertex"


def test_an_output_keeps_its_first_row_if_that_rows_label_is_in_another_part(tmp_path: Path) -> None:
    def label_of(vertex: str) -> Any:
        # These rows are from an output of `wcc`, whose order depends on the workers.
        labels = folder_of(tmp_path / vertex, f"{vertex},ah\naa,aa\nza,za\n", "zm,zm\nah,ah\n")
        with pytest.raises(lockstep.JobError, match="receipt"):
            lockstep.wcc([("q", "q")], initial=labels, workers=1)
        columns = ["position:1", "position:2"]
        result = lockstep.wcc([("q", "q")], initial=labels, initial_columns=columns, workers=1)
        return result.to_dict().get(vertex)

    assert label_of("nods") == "ah"
    assert label_of("node") == "ah", "the vertex is gone"
