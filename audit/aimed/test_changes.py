"""A program that adds many edges to its graph."""

from pathlib import Path

import pytest
from rig import Rig

LIMIT_MEBIBYTES = 128
PAGE = "journal/bugs/added-edges-pass-the-memory-limit.md"
PROGRAM = """
from lockstep import Vertex, program

@program(combiner=sum, parallel_edges=sum)
def adds(vertex: Vertex[int, int], messages, stride=1):
    if vertex.superstep == 1 and vertex.id % stride == 0 and vertex.id < 100 * stride:
        for _ in range(200_000):
            vertex.add_edge(vertex.randrange(100), 1.0)
    vertex.value = vertex.out_degree
    if vertex.superstep:
        vertex.vote_to_halt()
"""


class BrokenPromise(Exception):
    """Only this is expected, so that a mistake in setting a case up still fails its test."""


@pytest.mark.parametrize(
    "stride", [1000, pytest.param(1, marks=pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=PAGE))]
)
def test_p62_added_edges_stay_within_the_memory_limit(stride: int) -> None:
    """The hundred vertices that add edges lie in one partition, unless they are far apart."""
    Path("adds.py").write_text(PROGRAM)
    Path("ring.tsv").write_text("".join(f"{n}\t{(n + 1) % 100_000}\n" for n in range(100_000)))
    with Rig() as rig:
        job = rig.form(2, f"--memory {LIMIT_MEBIBYTES}MiB").submit(
            f"adds.py --input ring.tsv --stride {stride}"
        )
        status = rig.until(job, lambda it: it["state"] == "paused")
    peak = max(worker["peak_memory_bytes"] for worker in status["workers"]) >> 20
    if peak > LIMIT_MEBIBYTES:
        raise BrokenPromise(f"{peak} MiB, and the job is {status['state']}: {status['reason']}")
    assert status["state"] == "done" or "--memory" in status["reason"], status["reason"]
