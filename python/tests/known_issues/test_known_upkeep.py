"""Open bugs in backing up, restoring and looking after a cluster. Each has a page in journal/bugs."""

import os
from pathlib import Path

import pytest
from sites import (
    SHORT,
    Site,
    attempt,
    do,
    status,
    stop,
    submit,
)
from sites import site as site
from support import wait_until
from test_store_tools import happens_within, unpack
from test_store_tools import isolated as isolated


class BrokenPromise(Exception):
    """Only this is expected, so that a mistake in setting a case up still fails its test."""


def known(page: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=f"journal/bugs/{page}.md")


def demand(holds: object, evidence: object) -> None:
    if not holds:
        raise BrokenPromise(evidence)


@known("copy-can-still-fail-the-live-job")
def test_a_job_that_is_resumed_and_cancelled_in_a_copy_goes_on_in_the_stopped_original(site: Site) -> None:
    leader = site.lead()
    submit(SHORT)
    stop(leader)
    do("cp -a store backup")
    do("lockstep store adopt --store backup")
    os.rename("store", "out-of-sight")
    site.lead("backup")
    do("lockstep resume ranks --store backup")
    do("lockstep cancel ranks --store backup")
    demand(os.listdir("disk"), "the original's job has lost its token and its claim")


@known("a-broken-link-in-the-store-stops-the-retention")
def test_a_job_expires_although_a_user_keeps_a_broken_link_in_the_store(site: Site) -> None:
    site.lead(options="--retention 1s")
    os.makedirs("store/clients", exist_ok=True)
    os.symlink("deleted", "store/clients/latest")
    submit(SHORT)
    do("lockstep cancel ranks --store store")
    log = Path("processes.log")
    wait_until(lambda: not status()["jobs"] or log.read_text().count("cannot look for old jobs' files") > 4)
    demand(not status()["jobs"], log.read_text())


@pytest.mark.parametrize(
    "is_late", [False, pytest.param(True, marks=known("an-upgrade-fails-a-job-whose-input-is-away"))]
)
def test_a_queued_job_waits_for_its_input_after_an_upgrade(isolated: Site, is_late: bool) -> None:
    store = unpack("eff07101")
    files = [Path(store).parent / "small"] if is_late else []
    for file in files:
        file.rename(file.with_suffix(".away"))
    isolated.lead(store)
    for job in "running", "queued-python":
        attempt(f"lockstep cancel {job} --store {store}")
    isolated.work("a", store)
    isolated.work("b", store)
    happens_within(10, lambda: status("queued", store)["state"] in ("paused", "failed", "done"))
    for file in files:
        file.with_suffix(".away").rename(file)
    demand((reply := attempt(f"lockstep wait queued --store {store}")).returncode == 0, reply.stderr)
