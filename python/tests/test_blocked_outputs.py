"""An open bug of workers that lack a right. It has a page in journal/bugs."""

from pathlib import Path

import pytest
from sites import SHORT, Site, do, status
from sites import site as site
from support import wait_until
from test_known_upkeep import demand, known
from test_store_tools import CLUSTER_USER, needs_root
from test_store_tools import isolated as isolated
from test_store_tools import unprivileged as unprivileged


@needs_root
@pytest.mark.parametrize(
    "mode", ["711", pytest.param("700", marks=known("deleted-parent-folder-pauses-the-job"))]
)
def test_a_job_ends_whose_workers_may_not_enter_the_folder_above_its_output(
    unprivileged: Site, mode: str
) -> None:
    do(f"install -d -o {CLUSTER_USER} locked/disk")
    unprivileged.lead()
    do(f"lockstep submit {SHORT} --output locked/disk/ranks --job-id ranks --store store")
    wait_until(
        lambda: list(Path("locked/disk").rglob("claim-*")) and "worker" in (status("ranks")["reason"] or "")
    )
    do(f"chmod {mode} locked")
    unprivileged.work()
    wait_until(lambda: (it := status("ranks"))["ended_unix_seconds"] or "denied" in (it["reason"] or ""))
    demand((job := status("ranks"))["ended_unix_seconds"], job["reason"])
