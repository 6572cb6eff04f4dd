"""Promises of the engine under users' programs."""

import contextlib
import os
import re
import time
from pathlib import Path

from rig import Rig, Status

COUNT_MESSAGES = """
from lockstep import Vertex, program

@program()
def count(vertex: Vertex[int, int], messages):
    heard = sum(messages)
    assert vertex.superstep < 2 or heard == vertex.value
    vertex.value = heard
    vertex.send_to_neighbours(1)
"""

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


def damage_scratch_files(rig: Rig, worker: str, written_since: float) -> None:
    """The files have no names, so they are reached through the executor's descriptors."""

    def is_recent_scratch(link: Path) -> bool:
        target = link.readlink()
        is_scratch = target.parent == Path(worker).resolve() and target.name.endswith("(deleted)")
        return is_scratch and link.stat().st_mtime > written_since

    for executor in rig.executors(worker):
        for link in Path(f"/proc/{executor}/fd").iterdir():
            if is_recent_scratch(link):
                with link.open("r+b") as file:
                    # The executor may have used the descriptor for another file meanwhile.
                    if is_recent_scratch(Path(f"/proc/self/fd/{file.fileno()}")):
                        os.pwrite(file.fileno(), b"\xff" * 8, 0)


def test_p426_damage_to_spilled_messages_costs_only_a_recovery() -> None:
    def has_recovered(status: Status) -> bool:
        if status["attempt"] == 1:
            with contextlib.suppress(OSError):
                damage_scratch_files(rig, "w0", loaded_at)
        return status["attempt"] > 1 and status["state"] == "running"

    Path("count.py").write_text(COUNT_MESSAGES)
    with Rig() as rig:
        rig.add_coordinator("--failure-timeout 60s")
        # A checkpoint would read the messages before the program does.
        job = rig.form(3, "--memory 96MiB").submit(f"count.py {GRAPH} --checkpoint-every 0")
        before = rig.until(job, lambda it: (it["superstep"] or 0) >= 3)
        assert before["state"] == "running" and before["spilled_bytes"], before["reason"]
        loaded_at = time.time()
        after = rig.until(job, has_recovered)
        assert after["state"] == "running", after["reason"]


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


def test_p171_advised_memory_is_enough_for_a_vertex_that_sends_to_its_neighbours_twice() -> None:
    advice = advice_in(send_twice("56MiB"))
    assert advice and send_twice(advice, superstep=99)["state"] == "done"
    status = send_twice(advice)
    assert status["state"] == "done", status["reason"]


def test_p428_a_job_that_lacks_memory_for_its_index_is_not_failed_once_it_has_loaded() -> None:
    status = send_twice("110MiB")
    assert status["state"] != "failed" or not status["superstep"], status["reason"]
