"""Open bugs at a worker's limits of memory and scratch space. Each has a page in journal/bugs."""

from pathlib import Path

import pytest
from sites import do
from test_memory import checksum_report


class BrokenPromise(Exception):
    """Only this is expected, so that a mistake in setting a case up still fails its test."""


PAGE = "journal/bugs/a-lack-of-scratch-space-is-noticed-late.md"


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=PAGE)
def test_hashed_ids_that_lack_a_third_of_their_room_are_refused_before_the_shuffle(temporary: Path) -> None:
    do("lockstep generate web --scale 18 --ids random --files 256 --output edges")
    report = checksum_report("edges", 32, memory=112)
    assert "of scratch space" in report["reason"]
    if report["loaded_fraction"] >= 0.5:
        raise BrokenPromise(report["loaded_fraction"])
