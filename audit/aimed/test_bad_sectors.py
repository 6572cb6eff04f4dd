"""A saved file in the store whose reads fail with an input/output error."""

import shutil
import time
from pathlib import Path

import pytest
from rig import BINARY, HTTP_ADDRESS, Rig

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="strace plays the faulty disk")

PROCESSES = ["c0", "w0", "w1"]
# A member that waits for storage is given up after twelve failure timeouts.
PATIENCE_SECONDS = 30
# A file of a checkpoint is tried twice more, for a minute each time.
SECOND_OPINIONS_SECONDS = 120


def restart_on_a_faulty_disk(pattern: str, victims: list[str], seconds: int) -> None:
    """Fails the victims' reads of the saved files that match, and demands that the job runs again in time."""
    Path("ring.tsv").write_text("".join(f"{n}\t{(n + 1) % 50_000}\n" for n in range(50_000)))
    with Rig() as rig:
        job = rig.form(2).submit("checksum --input ring.tsv --iterations 100000000 --workers 2")
        rig.until(job, lambda it: (it["checkpoint_superstep"] or 0) > 1 and it["saving"]["graph_bytes"])
        for name in PROCESSES:
            rig.kill(name)
        if pattern.startswith("checkpoints"):
            for scratch in PROCESSES[1:]:
                shutil.rmtree(scratch)
                Path(scratch).mkdir()
        paths = " ".join(f"-P {file}" for file in Path(f"{rig.store}/jobs/{job}").resolve().glob(pattern))
        assert paths
        faulty = f"-f --seccomp-bpf -o /dev/null {paths} -e trace=pread64 -e inject=pread64:error=EIO"
        for name in PROCESSES:
            words = f"worker --name {name} --machine {name} --scratch {name} --threads 1 --memory 1GiB"
            if name == "c0":
                words = f"coordinator --http {HTTP_ADDRESS} --failure-timeout 1s"
            if name in victims:
                rig.add(name, f"{faulty} {BINARY} {words}", binary="strace")
            else:
                rig.add(name, words)
        status = rig.until(job, lambda it: it["attempt"] > 1)
        deadline = status["seconds"]["total"] + seconds
        while status["state"] not in ("running", "failed") and status["seconds"]["total"] <= deadline:
            time.sleep(0.1)
            status = rig.until(job, bool)
        assert status["state"] == "running", status["reason"]


def test_p81_a_graph_file_on_a_bad_sector_is_built_again() -> None:
    restart_on_a_faulty_disk("graph/1-0.*", PROCESSES, PATIENCE_SECONDS)


def test_p81_checkpoints_on_bad_sectors_are_given_up() -> None:
    # The store has two checkpoints.
    restart_on_a_faulty_disk(
        "checkpoints/*/*-0.*", PROCESSES, 2 * (PATIENCE_SECONDS + SECOND_OPINIONS_SECONDS)
    )


def test_p81_a_checkpoint_that_one_machine_cannot_read_is_restored_by_another() -> None:
    restart_on_a_faulty_disk("checkpoints/*/[0-9]*", ["w0"], PATIENCE_SECONDS)
    log = Path("c0.log").read_text()
    assert "which is sound in the store" in log
    assert "found the checkpoint damaged" not in log
