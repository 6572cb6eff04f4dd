"""A folder that is gone or locked looks like a disk that is away, so its job waits and says what it needs."""

import os
import re
from pathlib import Path

import pytest
from sites import SHORT, Site, do, status, stop, submit
from sites import site as site
from support import wait_until
from test_store_tools import CLUSTER_USER, needs_root
from test_store_tools import isolated as isolated
from test_store_tools import unprivileged as unprivileged


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_job_whose_token_is_gone_goes_on_once_it_is_made_as_the_status_says(
    site: Site, is_restored: bool
) -> None:
    leader = site.lead()
    submit(SHORT)
    stop(leader)
    do("cp -a store backup" if is_restored else "rm -r disk")
    leader = site.lead()
    if is_restored:
        do("lockstep cancel ranks --store store")
        wait_until(lambda: not os.listdir("disk"))
        site.restore(leader)
    site.work()
    wait_until(lambda: "make the empty file" in (status("ranks")["reason"] or ""))
    token = Path(re.findall(r"make the empty file ([^;]+)", status("ranks")["reason"])[0])
    token.parent.mkdir(exist_ok=True)
    token.touch()
    do("lockstep wait ranks --store store")


@needs_root
def test_a_job_waits_until_its_workers_may_enter_the_folder_above_its_output(unprivileged: Site) -> None:
    do(f"install -d -o {CLUSTER_USER} locked/disk")
    unprivileged.lead()
    do(f"lockstep submit {SHORT} --output locked/disk/ranks --job-id ranks --store store")
    wait_until(
        lambda: list(Path("locked/disk").rglob("claim-*")) and "worker" in (status("ranks")["reason"] or "")
    )
    do("chmod 700 locked")
    unprivileged.work()
    wait_until(lambda: "denied" in (status("ranks")["reason"] or ""))
    do("chmod 711 locked")
    do("lockstep wait ranks --store store")
