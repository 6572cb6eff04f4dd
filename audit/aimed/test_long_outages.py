"""Outages that last longer than a job has worked, and in which it could not have run from any checkpoint."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from rig import Rig, Status, system

WORKERS = [f"w{n}" for n in range(6)]
FIRST_PORT = 7100
ENDLESS = "checksum --input generated:web?scale=15 --iterations 100000000 --min-workers 2"


def start(rig: Rig, names: list[str]) -> None:
    for name in names:
        rig.add_worker(name, f"--memory 1GiB --listen 127.0.0.1:{FIRST_PORT + WORKERS.index(name)}")
    rig.await_workers(names)


def work(rig: Rig, workers: int, seconds: float) -> Status:
    """Returns the status of a job that has computed for so long, and that the store is too slow to save."""
    rig.add_coordinator("--store-bandwidth 1KiB")
    start(rig.form(0), WORKERS)
    job = rig.submit(f"{ENDLESS} --workers {workers}")
    return rig.until(job, lambda it: it["peer_checkpoint_superstep"] and it["seconds"]["compute"] > seconds)


@contextmanager
def closed_to_peers(names: list[str]) -> Iterator[None]:
    """These workers still reach the leader."""
    ports = ", ".join(str(FIRST_PORT + WORKERS.index(name)) for name in names)
    chain = f"type filter hook input priority 0; tcp dport {{ {ports} }} drop;"
    system(f"nft 'table ip fault {{ chain in {{ {chain} }}; }}'")
    try:
        yield
    finally:
        system("nft delete table ip fault")


def assert_keeps_its_work(rig: Rig, before: Status) -> None:
    after = rig.until(before["job"], lambda it: it["attempt"] > 1 and it["state"] == "running")
    assert after["supersteps_redone"] < before["peer_checkpoint_superstep"] / 2


@pytest.mark.parametrize("seconds", [15, 100])
def test_p301_a_job_keeps_its_checkpoint_while_no_worker_reaches_another(seconds: int) -> None:
    with Rig() as rig:
        before = work(rig, workers=4, seconds=10)
        with closed_to_peers(WORKERS):
            time.sleep(seconds)
        assert_keeps_its_work(rig, before)


@pytest.mark.parametrize("seconds", [1, 50])
def test_p181_a_pause_after_a_failed_restore_leaves_the_job_its_wait_for_the_disks(seconds: int) -> None:
    with Rig() as rig:
        before = work(rig, workers=2, seconds=45)
        members = [it["name"] for it in before["workers"]]
        spares = [name for name in WORKERS if name not in members]
        with closed_to_peers(spares[2:]):
            for name in members:
                rig.kill(name)
            failed = rig.until(before["job"], lambda it: "cannot read" in (it["reason"] or ""))
            rig.until(before["job"], lambda it: it["seconds"]["total"] > failed["seconds"]["total"] + 1)
            for name in spares:
                rig.kill(name)
        time.sleep(seconds)
        start(rig, spares[:2])
        time.sleep(8)
        start(rig, members + spares[2:])
        assert_keeps_its_work(rig, before)
