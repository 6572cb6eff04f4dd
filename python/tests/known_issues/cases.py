"""What the cases of open bugs share: clusters, inputs, and watching a job that may never get anywhere."""

import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from open_bugs import BrokenPromise
from sites import Process, Site, do, status

ENDED = ("done", "failed", "cancelled")
AMPLE = "--memory 1GiB"
PATIENT = "--failure-timeout 30s"
IDLE = """
import time

from lockstep import Vertex, program

@program()
def idle(vertex: Vertex[int, int], messages):
    time.sleep(0.03)
"""


def add_workers(site: Site, names: str, limits: str = AMPLE) -> dict[str, Process]:
    """Each letter names a worker, and its machine."""
    return {name: site.work(name, options=limits) for name in names}


def start_cluster(site: Site, names: str, limits: str = AMPLE) -> dict[str, Process]:
    site.lead(options=PATIENT)
    return add_workers(site, names, limits)


def submit(words: str, job: str = "job") -> None:
    """The output is named as the job, unless `words` have one."""
    output = "" if "--output " in words else f"--output {job}"
    do(f"lockstep submit {words} {output} --job-id {job} --store store")


def watch(
    holds: Callable[[Any], object] = lambda _: False,
    seconds: float = 240,
    job: str = "job",
    store: str = "store",
) -> Any:
    """Returns the job's status once that holds, the job has ended or the time is up."""
    deadline = time.monotonic() + seconds
    while not (holds(seen := status(job, store)) or seen["state"] in ENDED or time.monotonic() > deadline):
        time.sleep(0.05)
    return seen


def reach(holds: Callable[[Any], object], job: str = "job") -> Any:
    """Watches for a status that the case needs."""
    seen = watch(holds, job=job)
    assert holds(seen), seen
    return seen


def is_running(seen: Any) -> bool:
    return seen["state"] == "running"


def promise_state(state: str, seen: Any) -> None:
    if seen["state"] != state:
        raise BrokenPromise(f"the job is {seen['state']} in attempt {seen['attempt']}: {seen['reason']}")


def hold_before(superstep: int, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Workers that start from now on do not begin that superstep until the returned file is deleted."""
    hold = Path("hold").absolute()
    hold.write_text(str(superstep))
    monkeypatch.setenv("LOCKSTEP_TEST_HOLD", str(hold))
    return hold


def write_table(name: str, **columns: Any) -> None:
    pq.write_table(pa.table(columns), name, row_group_size=1 << 17)


def log() -> str:
    return Path("processes.log").read_text()


def executors(worker: Process) -> list[Path]:
    """Their folders in /proc."""
    found = []
    for children in Path(f"/proc/{worker.pid}/task").glob("*/children"):
        with suppress(OSError):
            found += [Path("/proc", pid) for pid in children.read_text().split()]
    return found


def kill(worker: Process) -> None:
    worker.kill()
    worker.wait()


def output_bytes(words: str) -> int:
    submit(words, "trial")
    do("lockstep wait trial --store store")
    return sum(part.stat().st_size for part in Path("trial").iterdir())
