"""A saved file in the store that no process can read."""

import shutil
from pathlib import Path

import pytest
from rig import BINARY, HTTP_ADDRESS, Rig

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="strace plays the faulty disk")

# A member that waits for storage is given up after twelve failure timeouts.
PATIENCE_SECONDS = 30


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the error counts as an outage without end")
def test_p81_a_graph_file_on_a_bad_sector_is_built_again() -> None:
    Path("ring.tsv").write_text("".join(f"{n}\t{(n + 1) % 50_000}\n" for n in range(50_000)))
    with Rig() as rig:
        job = rig.form(2).submit("checksum --input ring.tsv --iterations 100000000 --workers 2")
        rig.until(job, lambda it: (it["checkpoint_superstep"] or 0) > 1 and it["saving"]["graph_bytes"])
        for name in ["c0", "w0", "w1"]:
            rig.kill(name)
        file = min(Path(f"{rig.store}/jobs/{job}/graph").resolve().glob("[0-9]*"))
        faulty = (
            f"-f --seccomp-bpf -o /dev/null -P {file} -e trace=pread64 -e inject=pread64:error=EIO {BINARY}"
        )
        rig.add("c0", f"{faulty} coordinator --http {HTTP_ADDRESS} --failure-timeout 1s", binary="strace")
        for name in ["w0", "w1"]:
            options = f"--name {name} --machine {name} --scratch {name} --threads 1 --memory 1GiB"
            rig.add(name, f"{faulty} worker {options}", binary="strace")
        deadline = rig.until(job, lambda it: it["attempt"] > 1)["seconds"]["total"] + PATIENCE_SECONDS
        status = rig.until(job, lambda it: it["state"] == "running" or it["seconds"]["total"] > deadline)
        assert status["state"] == "running", status["reason"]
