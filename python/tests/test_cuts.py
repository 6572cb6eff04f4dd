"""A graph that is built again is cut as it was, so that its checkpoints still fit."""

import gzip
import random
import shutil
from pathlib import Path

from sites import Site, resumed_superstep, stored_superstep, submit
from sites import site as site
from support import wait_until


def test_the_cuts_of_a_graph_without_repeats_do_not_depend_on_the_workers(site: Site) -> None:
    # These files understate their edges, so one worker that reads them all cannot keep every split's sample.
    Path("edges").mkdir()
    Path("disk").mkdir()
    chance = random.Random(1)
    for nth in range(20):
        lines = (f"{chance.randrange(60_000)}\t{chance.randrange(60_000)}\n" * 6 for _ in range(2600))
        Path(f"edges/{nth}.tsv.gz").write_bytes(gzip.compress("".join(lines).encode()))
    site.lead()
    workers = [site.work(f"w{nth}") for nth in range(16)]
    job = "cdlp --input edges --distinct --iterations 1000000"
    submit(f"{job} --workers 16 --min-workers 1 --checkpoint-every 5")
    wait_until(stored_superstep)
    saved = stored_superstep()
    for worker in workers:
        worker.kill()
        worker.wait()
    shutil.rmtree("store/jobs/ranks/graph", ignore_errors=True)
    site.work("last")
    assert resumed_superstep() >= saved
