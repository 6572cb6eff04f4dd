"""Open bugs in reading a header that has a file to itself. Each test first runs without its trigger."""

from pathlib import Path
from typing import Any

import pytest
from test_known_upkeep import demand, known

import lockstep


@known("header-in-a-file-of-its-own-is-ignored")
@pytest.mark.parametrize(
    ("header", "row"),
    [
        ("target,source", "12,11"),
        ("year,source,target", "2020,11,12"),
    ],
)
def test_parts_are_not_read_against_the_header_beside_them(tmp_path: Path, header: str, row: str) -> None:
    def answer_unless_refused(**texts: str) -> Any:
        (folder := tmp_path / "-".join(texts)).mkdir()
        for name, text in texts.items():
            (folder / f"{name}.csv").write_text(text)
        try:
            return lockstep.bfs(folder, 11, workers=1).to_dict()
        except lockstep.JobError:
            return None

    right = answer_unless_refused(whole=f"{header}\n{row}\n")
    assert right == {11: 0, 12: 1}
    found = answer_unless_refused(header=f"{header}\n", rows=f"{row}\n")
    demand(found in (None, right), found)
