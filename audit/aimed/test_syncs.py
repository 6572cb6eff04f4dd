"""A worker whose disk fails to sync, or syncs more slowly than its job takes checkpoints."""

import shutil
from pathlib import Path

import pytest
from rig import BINARY, Rig, Status

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="strace plays the slow disk")


def test_p181_a_power_cut_costs_only_the_last_checkpoints_although_syncs_are_slow() -> None:
    Path("w0").mkdir()
    with Rig() as rig:
        rig.add_coordinator("--store-bandwidth 1KiB --failure-timeout 5s")
        rig.form(0).add(
            "w0",
            f"-f --seccomp-bpf -y -z -o syncs -e trace=fsync -e inject=fsync:delay_enter=200ms {BINARY} "
            "worker --name w0 --machine w0 --scratch w0 --threads 1 --memory 1GiB",
            binary="strace",
        )
        job = rig.submit(
            "checksum --input generated:road?scale=15 --iterations 100000000 --checkpoint-every 20"
        )
        before = rig.until(job, lambda it: it["seconds"]["compute"] > 12)
        rig.kill("w0")
        for file in Path("w0").rglob("*.kept"):
            if file.name not in Path("syncs").read_text():
                file.unlink()
        rig.add_worker("w0")
        after = rig.until(job, lambda it: it["attempt"] > 1 and it["state"] == "running")
        assert after["supersteps_redone"] < before["superstep"] / 2


def test_p51_a_spare_whose_syncs_fail_does_not_end_protection() -> None:
    Path("spare").mkdir()
    with Rig() as rig:
        rig.add_coordinator("--store-bandwidth 1KiB --failure-timeout 5s")
        job = rig.form(2).submit(
            "checksum --input generated:road?scale=15 --iterations 100000000 --workers 2"
        )
        rig.until(job, lambda it: it["peer_checkpoint_superstep"])
        rig.add(
            "spare",
            f"-f --seccomp-bpf -o /dev/null -e trace=fsync -e inject=fsync:error=EIO {BINARY} "
            "worker --name spare --machine spare --scratch spare --threads 1 --memory 1GiB",
            binary="strace",
        )
        rig.await_workers(["spare"])
        joined = rig.until(job, bool)["seconds"]["total"]
        before = rig.until(job, lambda it: it["seconds"]["total"] > joined + 1)

        def is_protected(status: Status) -> bool:
            return (status["peer_checkpoint_superstep"] or 0) > before["superstep"]

        assert is_protected(
            rig.until(job, lambda it: is_protected(it) or it["seconds"]["total"] > joined + 40)
        )
