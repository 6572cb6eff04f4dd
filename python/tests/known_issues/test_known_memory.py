"""Open bugs at a worker's limits of memory and scratch space. Each has a page in journal/bugs."""

from pathlib import Path

from sites import do
from test_known_upkeep import demand, known
from test_memory import checksum_report


@known("a-lack-of-scratch-space-is-noticed-late")
def test_hashed_ids_that_lack_a_third_of_their_room_are_refused_before_the_shuffle(temporary: Path) -> None:
    do("lockstep generate web --scale 18 --ids random --files 256 --output edges")
    report = checksum_report("edges", 32, memory=112)
    assert "of scratch space" in report["reason"]
    demand(report["loaded_fraction"] < 0.5, report["loaded_fraction"])
