"""Open bugs of the engine under users' programs. Each has a page in journal/bugs."""

import contextlib
import re
from pathlib import Path

import pytest
from rig import Rig, Status

SEND_TWICE = """
from lockstep import Vertex, program

@program(combiner=sum)
def spread(vertex: Vertex[float, float], messages, twice_in: int):
    vertex.value = 1.0 + 0.01 * sum(messages)
    if vertex.superstep < 5:
        vertex.send_to_neighbours(vertex.value)
    else:
        vertex.vote_to_halt()
    if vertex.superstep == twice_in and vertex.id < 50:
        vertex.send_to_neighbours(1.0)
"""

GRAPH = "--input generated:web?scale=18"


class BrokenPromise(Exception):
    """Only this is expected, so that a case which does not come about fails its test."""


def demand(holds: bool, status: Status) -> None:
    if not holds:
        raise BrokenPromise(f"{status['state']} in superstep {status['superstep']}: {status['reason']}")


def send_twice(memory: str, superstep: int = 3) -> Status:
    """Returns the status with which the job ends or pauses on two workers that have so much `memory`."""
    folder = Path(f"{memory}-{superstep}")
    folder.mkdir()
    with contextlib.chdir(folder), Rig() as rig:
        Path("spread.py").write_text(SEND_TWICE)
        rig.add_coordinator("--failure-timeout 60s")
        job = rig.form(2, f"--memory {memory}").submit(f"spread.py {GRAPH} --twice-in {superstep}")
        return rig.until(job, lambda it: it["state"] == "paused" and advice_in(it))


def advice_in(status: Status) -> str | None:
    match = re.search(r"needs 2 workers with --memory (\d+MiB)", status["reason"] or "")
    return match[1] if match else None


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="admission leaves out the index by sender")
def test_p171_advised_memory_is_enough_for_a_vertex_that_sends_to_its_neighbours_twice() -> None:
    advice = advice_in(send_twice("56MiB"))
    assert advice and send_twice(advice, superstep=99)["state"] == "done"
    status = send_twice(advice)
    demand(status["state"] == "done", status)


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="the reported need is less than the limit")
def test_p428_a_job_that_lacks_memory_for_its_index_is_not_failed_once_it_has_loaded() -> None:
    status = send_twice("110MiB")
    demand(status["state"] != "failed" or not status["superstep"], status)
