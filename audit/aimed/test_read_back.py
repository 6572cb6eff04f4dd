"""A disk that is slow or fails while the leader reads a published part back."""

import shutil
from pathlib import Path

import pytest
from rig import BINARY, HTTP_ADDRESS, Rig, command

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="strace plays the faulty disk")

# A committed job bears a damaged part for 20 s.
LOSS_TIMEOUT_SECONDS = 30


def submit_with_faulty_reads(rig: Rig, fault: str) -> str:
    """Every read of the job's only part by the coordinator has this fault."""
    rig.add(
        "c0",
        f"-f --seccomp-bpf -o /dev/null -P {Path.cwd()}/job1/part-00000.tsv -e trace=pread64 "
        f"-e inject=pread64:{fault} {BINARY} coordinator --http {HTTP_ADDRESS}",
        binary="strace",
    )
    return rig.form(1).submit(
        "checksum --input generated:chain?length=300000 --iterations 1 --output-format tsv"
    )


def test_p409_a_part_on_a_bad_sector_does_not_hold_its_job_for_ever() -> None:
    with Rig() as rig:
        job = submit_with_faulty_reads(rig, "error=EIO")
        began = rig.until(job, lambda it: it["attempt"] > 1 or it["state"] == "paused")["seconds"]["total"]
        deadline = began + LOSS_TIMEOUT_SECONDS
        status = rig.until(job, lambda it: it["attempt"] > 1 or it["seconds"]["total"] > deadline)
        is_stuck = status["attempt"] == 1 and status["state"] == "paused"
        assert not is_stuck or command(f"cancel {job} --store {rig.store}").returncode == 0, status["reason"]


def test_p302_a_disk_that_answers_every_read_is_not_said_to_hang() -> None:
    with Rig() as rig:
        job = submit_with_faulty_reads(rig, "delay_enter=500ms")
        status = rig.until(job, lambda it: "does not answer" in (it["reason"] or ""))
        assert status["state"] == "done", status["reason"]
