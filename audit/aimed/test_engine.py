"""Promises of the engine under users' programs."""

import contextlib
import os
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
