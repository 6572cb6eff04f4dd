"""A stored checkpoint that only a worker can read which is too small for the job."""

import shutil
import time
from pathlib import Path

import pytest
from rig import BINARY, HTTP_ADDRESS, Rig
from test_bad_sectors import PATIENCE_SECONDS, PROCESSES, SECOND_OPINIONS_SECONDS

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="strace plays the faulty disk")

ENDLESS = "checksum --input ring.tsv --iterations 100000000 --workers 2 --min-workers 2"
FILES = "checkpoints/*/*-0.*"
# The store has two checkpoints.
SECONDS = 2 * (PATIENCE_SECONDS + SECOND_OPINIONS_SECONDS)


@pytest.mark.parametrize("has_spare", [False, True])
def test_p81_a_checkpoint_that_no_possible_member_can_read_is_given_up(has_spare: bool) -> None:
    Path("ring.tsv").write_text("".join(f"{n}\t{(n + 1) % 50_000}\n" for n in range(50_000)))
    with Rig() as rig:
        job = rig.form(2).submit(ENDLESS)
        rig.until(job, lambda it: (it["checkpoint_superstep"] or 0) > 1 and it["saving"]["graph_bytes"])
        for name in PROCESSES:
            rig.kill(name)
        for scratch in PROCESSES[1:]:
            shutil.rmtree(scratch)
            Path(scratch).mkdir()
        paths = " ".join(f"-P {file}" for file in Path(f"{rig.store}/jobs/{job}").resolve().glob(FILES))
        assert paths
        faulty = f"-f --seccomp-bpf -o /dev/null {paths} -e trace=pread64 -e inject=pread64:error=EIO"
        for name in PROCESSES:
            words = f"worker --name {name} --machine {name} --scratch {name} --threads 1 --memory 1GiB"
            if name == "c0":
                words = f"coordinator --http {HTTP_ADDRESS} --failure-timeout 1s"
            rig.add(name, f"{faulty} {BINARY} {words}", binary="strace")
        if has_spare:
            rig.add_worker("tiny", "--memory 16MiB")
        status = rig.until(job, lambda it: it["attempt"] > 1)
        deadline = status["seconds"]["total"] + SECONDS
        while status["state"] not in ("running", "failed") and status["seconds"]["total"] <= deadline:
            time.sleep(0.1)
            status = rig.until(job, bool)
        assert status["state"] == "running", status["reason"]
