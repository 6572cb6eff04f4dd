"""A member whose full disk keeps its job from saving."""

import contextlib
from pathlib import Path

import pytest
from rig import Rig, Status, system

FAILURE_TIMEOUT_SECONDS = 3


def fill(disk: Path) -> None:
    with open(disk / "ballast", "ab", buffering=0) as ballast, contextlib.suppress(OSError):
        while True:
            ballast.write(bytes(1 << 20))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the replacement ignores the work at stake")
def test_p72_a_worker_that_joins_costs_no_work_while_a_member_cannot_save() -> None:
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
        before = rig.until(job, has_long_been_blocked)
        rig.add_worker("w3", "--memory 200MiB")
        rig.await_workers(["w3"])
        after = rig.until(job, lambda it: it["attempt"] > 1 or it["superstep"] > before["superstep"] + 50)
        assert after["supersteps_redone"] < before["superstep"] / 4, after["reason"]
