"""A job that has its answer, but cannot write it."""

import shutil
from pathlib import Path

import pytest
from rig import Rig, succeed, system

# A job that its output holds up yields after one minute.
PATIENCE_SECONDS = 150


@pytest.mark.parametrize("fault", ["none", "deleted", "full"])
def test_p41_a_job_that_waits_for_its_output_lets_the_next_have_its_workers(rig: Rig, fault: str) -> None:
    Path("monday").mkdir()
    if fault == "full":
        system("mount -t tmpfs -o size=200k small monday")
        rig.callback(system, "umount --lazy monday")
    words = "checksum --input generated:web?scale=16 --iterations 1500 --job-id first --output monday/out"
    succeed(f"submit {words} --store {rig.store}")
    rig.until("first", lambda it: it["state"] == "running")
    if fault == "deleted":
        shutil.rmtree("monday")
    rig.until("first", lambda it: it["state"] == "paused")
    job = rig.submit("wcc --input generated:chain?length=100 --priority 9")
    status = rig.until(job, lambda it: it["seconds"]["total"] > PATIENCE_SECONDS)
    assert status["state"] == "done", status["reason"]
