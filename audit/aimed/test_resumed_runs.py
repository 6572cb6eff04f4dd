"""A `run` that keeps its checkpoints in its scratch folder."""

from pathlib import Path

import pytest
from rig import BINARY, Rig, command, eventually
from samples import as_text, write


@pytest.mark.parametrize("scratch", ["tmp", "data", "data/tmp"])
def test_the_same_command_resumes_a_run_wherever_its_scratch_lies(scratch: str) -> None:
    write("data/edges.tsv", as_text((n, n + 1) for n in range(3000)))
    words = (
        "run checksum --input data --output out --store store --job-id sums --workers 2 --threads 1 "
        f"--iterations 60000 --checkpoint-every 100 --scratch {scratch}"
    )
    with Rig() as rig:
        first = rig.start([BINARY, *words.split()])
        eventually(lambda: Path("store").exists() and command("status sums --store store").returncode == 0)
        eventually(lambda: rig.status("sums")["superstep"] > 300)
        first.terminate()
        assert first.wait() != 0, "the case did not come about"
    second = command(words)
    assert second.returncode == 0, second.stderr
