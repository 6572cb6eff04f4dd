"""An aggregator's history outlasts the executors that have seen it."""

import os
import time
from pathlib import Path

import pytest

from lockstep import Connection, Messages, Sum, Vertex, program


@pytest.mark.interpreted
def test_a_job_that_has_made_way_for_an_urgent_one_has_its_whole_history(
    cluster: Connection, tmp_path: Path
) -> None:
    total = Sum(int)

    @program()
    def count(vertex: Vertex[int, int], messages: Messages[int], flag: str = "") -> None:
        time.sleep(0.02)
        vertex.aggregate(total, vertex.superstep)
        if os.path.exists(flag):
            vertex.vote_to_halt()

    job = cluster.submit(count, [(1, 1)], compile="never", flag=str(tmp_path / "flag"))
    while (status := job.status())["superstep"] < 3:
        assert status["state"] not in ("failed", "cancelled"), status
        time.sleep(0.05)
    assert cluster.wcc([(1, 2)], priority=1).to_dict() == {1: 1, 2: 1}
    (tmp_path / "flag").touch()
    result = job.wait()
    course = result.aggregator_history["total"]
    assert result.report["attempt"] > 1 and len(course) > 3
    assert course == list(range(len(course)))
