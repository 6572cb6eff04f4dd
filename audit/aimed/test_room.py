"""A job whose messages outgrow disks that have another job's checkpoints, while the store is slow."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from rig import Rig, Status, command, system

FLOOD = "checksum --iterations 4 --input star.tsv --no-combiner"
WORK_SECONDS, PATIENCE_SECONDS = 3, 30


@pytest.fixture
def cramped() -> Iterator[Rig]:
    Path("star.tsv").write_text("".join(f"{n}\t0\n" for n in range(1, 1001)) * 3000)
    for name in ["w0", "w1"]:
        Path(name).mkdir()
        system(f"mount -t tmpfs -o size=16m none {name}")
    with Rig() as rig:
        rig.add_coordinator("--store-bandwidth 1KiB --failure-timeout 3s")
        yield rig


def start_long_job(rig: Rig, workers: int) -> Status:
    """The job runs on one of so many workers."""
    job = rig.form(workers, "--memory 72MiB").submit(
        "checksum --input generated:road?scale=15 --iterations 100000000 --workers 1"
    )
    return rig.until(job, lambda it: it["seconds"]["compute"] > WORK_SECONDS)


def has_overflowed(status: Status) -> bool:
    return status["attempt"] > 1 or (status["state"] == "paused" and "too little" in status["reason"])


def flood(rig: Rig, options: str) -> Status:
    job = rig.submit(f"{FLOOD} {options}")
    return rig.until(job, lambda it: has_overflowed(it) or it["seconds"]["total"] > PATIENCE_SECONDS)


def test_p41_an_urgent_job_that_does_not_fit_costs_the_paused_one_no_superstep(cramped: Rig) -> None:
    before = start_long_job(cramped, workers=1)
    urgent = flood(cramped, "--priority 5")
    command(f"cancel {urgent['job']} --store {cramped.store}")
    after = cramped.until(before["job"], lambda it: it["attempt"] > 1 and it["state"] == "running")
    assert after["supersteps_redone"] == 0


def test_p14_messages_do_not_wait_without_end_for_the_room_of_a_running_job(cramped: Rig) -> None:
    start_long_job(cramped, workers=2)
    status = flood(cramped, "--workers 1")
    assert has_overflowed(status), status["reason"]
