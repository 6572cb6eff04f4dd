"""A job that lets others go first because its workers keep dying."""

from functools import partial
from typing import Any

from rig import Rig

ENDLESS = "checksum --input generated:chain?length=3000 --iterations 100000000 --workers 1"
# The first backoff lasts 24 failure timeouts.
PATIENCE_SECONDS = 40


def runs_after(attempt: int, status: dict[str, Any]) -> bool:
    return bool(status["state"] == "running" and status["attempt"] > attempt)


def test_an_urgent_job_is_tried_again_although_a_lesser_one_takes_no_checkpoints() -> None:
    with Rig() as rig:
        rig.add_coordinator("--failure-timeout 1s")
        job = rig.form(1).submit(f"{ENDLESS} --checkpoint-every 0 --priority 5")
        rig.until(job, lambda it: it["seconds"]["compute"] > 4)
        rig.submit(f"{ENDLESS} --checkpoint-every 0")
        for losses in range(12):
            last = rig.until(job, partial(runs_after, losses))
            rig.kill("w0")
            rig.add_worker("w0")
        deadline = last["seconds"]["total"] + PATIENCE_SECONDS
        status = rig.until(job, lambda it: it["attempt"] > 12 or it["seconds"]["total"] > deadline)
        assert status["attempt"] > 12, status["reason"]
