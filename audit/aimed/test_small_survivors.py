"""An outage that leaves a job as many workers as its minimum, but not the memory that it needs."""

import time

import pytest
from rig import Rig
from test_long_outages import WORKERS, assert_keeps_its_work, closed_to_peers, start, work


@pytest.mark.parametrize("small_workers", [0, 2])
def test_p181_a_pause_for_memory_leaves_the_job_its_wait_for_the_disks(small_workers: int) -> None:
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
        for n in range(small_workers):
            rig.add_worker(f"small{n}", "--memory 16MiB")
        time.sleep(50)
        start(rig, spares[:2])
        time.sleep(8)
        start(rig, members + spares[2:])
        assert_keeps_its_work(rig, before)
