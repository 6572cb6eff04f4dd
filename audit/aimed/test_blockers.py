"""A member whose full disk keeps its job from saving."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import pytest
from rig import Rig, Status, system

FAILURE_TIMEOUT_SECONDS = 3


def fill(disk: Path) -> None:
    with open(disk / "ballast", "ab", buffering=0) as ballast, contextlib.suppress(OSError):
        while True:
            ballast.write(bytes(1 << 20))


@pytest.fixture
def blocked_job() -> Iterator[tuple[Rig, Status]]:
    """A job on all three workers, which has long computed without a checkpoint."""
    (disk := Path("w2")).mkdir()
    system(f"mount -t tmpfs -o size=300m none {disk}")
    blocked: list[Status] = []

    def has_long_been_blocked(status: Status) -> bool:
        if status["peer_checkpoint_superstep"]:
            fill(disk)
        if "w2" in (status["saving"]["obstacle"] or ""):
            blocked.append(status)
        since = (blocked[0] if blocked else status)["seconds"]["compute"]
        return status["seconds"]["compute"] > since + 5 * FAILURE_TIMEOUT_SECONDS

    with Rig() as rig:
        rig.add_coordinator(f"--store-bandwidth 1KiB --failure-timeout {FAILURE_TIMEOUT_SECONDS}s")
        job = rig.form(3, "--memory 200MiB").submit(
            "checksum --input generated:road?scale=22 --iterations 100000000 --workers 3 --checkpoint-every 5"
        )
        yield rig, rig.until(job, has_long_been_blocked)


def test_p72_a_worker_that_joins_costs_no_work_while_a_member_cannot_save(
    blocked_job: tuple[Rig, Status],
) -> None:
    rig, before = blocked_job
    rig.add_worker("w3", "--memory 200MiB")
    rig.await_workers(["w3"])
    after = rig.until(
        before["job"], lambda it: it["attempt"] > 1 or it["superstep"] > before["superstep"] + 50
    )
    assert after["supersteps_redone"] < before["superstep"] / 4, after["reason"]


def test_p415_an_urgent_job_gets_the_workers_of_one_that_cannot_save(blocked_job: tuple[Rig, Status]) -> None:
    rig, _ = blocked_job
    urgent = rig.submit("wcc --input generated:chain?length=9 --priority 10")
    status = rig.until(urgent, lambda it: it["seconds"]["queued"] > 10 * FAILURE_TIMEOUT_SECONDS)
    assert status["state"] == "done", status["reason"]
