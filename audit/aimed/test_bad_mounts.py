"""A machine whose reads of the input fail, although it can list the files."""

import shutil
from pathlib import Path

import pytest
from rig import BINARY, HTTP_ADDRESS, Rig
from samples import as_text, write

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="strace plays the faulty mount")

# A member that waits for storage is given up after twelve failure timeouts.
PATIENCE_SECONDS = 75


@pytest.mark.parametrize("victims", ["w0", "w0 c0"])
def test_a_job_goes_on_without_the_one_machine_that_cannot_read_its_input(victims: str) -> None:
    edges = Path(write("edges.tsv", as_text((n, n + 1) for n in range(3000)))).resolve()
    faulty = f"-f --seccomp-bpf -o /dev/null -P {edges} -e trace=pread64 -e inject=pread64:error=EIO"
    leader = f"coordinator --http {HTTP_ADDRESS} --failure-timeout 2s"
    with Rig() as rig:
        rig.add("c0", leader)
        Path("w0").mkdir()
        worker = "worker --name w0 --machine w0 --scratch w0 --threads 1 --memory 1GiB"
        rig.form(0).add("w0", f"{faulty} {BINARY} {worker}", binary="strace")
        job = rig.submit(f"checksum --input {edges} --workers 1")
        rig.until(job, lambda it: it["workers"])
        if "c0" in victims:
            # The fault is to begin once the input has been pinned.
            rig.kill("c0")
            rig.add("c0", f"{faulty} {BINARY} {leader}", binary="strace")
        rig.add_worker("spare")
        rig.await_workers(["spare"])
        rig.add("c1", "coordinator --http 127.0.0.1:0 --failure-timeout 2s")
        status = rig.until(job, lambda it: it["seconds"]["total"] > PATIENCE_SECONDS)
        assert status["state"] == "done", status["reason"]
