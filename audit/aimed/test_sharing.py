"""Jobs that wait for each other's workers."""

import time
from pathlib import Path

import pytest
from rig import Rig, succeed

ENDLESS = "checksum --input generated:chain?length=1000 --iterations 1000000000"
RESTART_SECONDS, PATIENCE_SECONDS = 6, 150
RAISING_PROGRAM = """
from lockstep import Vertex, program

@program(combiner=sum)
def raises(vertex: Vertex[int, int], messages):
    assert vertex.superstep < 3000
"""


@pytest.mark.parametrize("keeps_restarting", [False, True])
def test_p41_the_younger_of_two_paused_jobs_gives_its_workers_up(keeps_restarting: bool) -> None:
    with Rig() as rig:
        rig.form(8)
        jobs = [rig.submit(f"{ENDLESS} --workers 4 --min-workers 4") for _ in range(2)]
        for status in [rig.until(job, lambda it: it["checkpoint_superstep"]) for job in jobs]:
            for worker in status["workers"][:2]:
                rig.kill(worker["name"])
        assert all(rig.until(job, lambda it: it["state"] == "paused")["state"] == "paused" for job in jobs)
        deadline = time.monotonic() + PATIENCE_SECONDS
        while (older := rig.until(jobs[0], lambda _: True))["state"] != "running":
            assert time.monotonic() <= deadline, older["reason"]
            if keeps_restarting:
                rig.add_worker("faulty")
                rig.await_workers(["faulty"])
                rig.kill("faulty")
            time.sleep(RESTART_SECONDS)


@pytest.mark.parametrize("queued_seconds", [0, 61])
def test_p101_a_program_that_soon_raises_gets_no_second_attempt(rig: Rig, queued_seconds: int) -> None:
    Path("raises.py").write_text(RAISING_PROGRAM)
    first = rig.submit(ENDLESS)
    second = rig.submit("raises.py --input generated:chain?length=1000")
    rig.until(second, lambda it: it["seconds"]["queued"] > queued_seconds)
    succeed(f"cancel {first} --store {rig.store}")
    status = rig.until(second)
    assert status["state"] == "failed" and "AssertionError" in status["reason"]
    assert status["attempt"] == 1, status["seconds"]
