"""Inputs of many files or long ids keep the promises on recovery and memory.

Each test first shows the same call without its trigger.
"""

import json
import os
from pathlib import Path
from typing import Any

from sites import Site, attempt, do, status, submit
from sites import site as site
from support import wait_until


def test_a_job_that_has_loaded_its_tables_starts_over_after_a_chown_that_changes_nothing(site: Site) -> None:
    def restarted(earlier: int) -> Any:
        def has_restarted(job: Any) -> bool:
            return bool(job["state"] == "failed" or job["state"] == "running" and job["attempt"] > earlier)

        wait_until(lambda: has_restarted(status("ranks")))
        return status("ranks")

    os.mkdir("initial")
    files = [Path(f"initial/{nth}.csv") for nth in range(8200)]
    for nth, file in enumerate(files):
        file.write_text(f"id,value\n{nth},1\n")
    Path("edges.csv").write_text("src,dst\n1,2\n")
    site.lead()
    worker = site.work()
    submit("pagerank --input edges.csv --initial initial --iterations 1000000000 --checkpoint-every 0")
    job = restarted(0)
    for touched in [], files:
        assert job["state"] == "running", job
        for file in touched:
            os.chown(file, os.getuid(), -1)
        worker.kill()
        worker = site.work(f"after-{len(touched)}")
        job = restarted(job["attempt"])
    assert job["state"] == "running", job["reason"]


def test_a_prepared_graph_of_strings_takes_labels_within_the_memory_limit(temporary: Path) -> None:
    def peak_bytes(edges: str) -> int:
        attempt(
            f"lockstep run wcc --ids string --input {edges} --initial labels.csv --output {edges}-out "
            f"--workers 1 --threads 2 --memory 128MiB --report {edges}.json"
        )
        return int(json.loads(Path(f"{edges}.json").read_text())["workers"][0]["peak_memory_bytes"])

    Path("pairs.csv").write_text("src,dst\n" + "".join(f"v{it:0100},w{it:0100}\n" for it in range(1_000_000)))
    Path("labels.csv").write_text("id,value\na,a\n")
    do("lockstep prepare --ids string --input pairs.csv --output prepared --workers 1 --threads 2")
    assert peak_bytes("pairs.csv") <= 128 << 20
    assert peak_bytes("prepared") <= 128 << 20
