"""Open bugs in backing up, restoring and looking after a cluster. Each has a page in journal/bugs."""

import os

import pytest
from sites import (
    SHORT,
    Site,
    do,
    status,
    stop,
    submit,
)
from sites import site as site
from support import wait_until
from test_store_tools import isolated as isolated


class BrokenPromise(Exception):
    """Only this is expected, so that a mistake in setting a case up still fails its test."""


def known(page: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=f"journal/bugs/{page}.md")


def demand(holds: object, evidence: object) -> None:
    if not holds:
        raise BrokenPromise(evidence)


@known("deleted-parent-folder-pauses-the-job")
@pytest.mark.parametrize("is_restored", [False, True])
def test_a_job_whose_token_is_gone_for_good_ends_without_help(site: Site, is_restored: bool) -> None:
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
    wait_until(
        lambda: (it := status("ranks"))["ended_unix_seconds"] or "make the empty file" in (it["reason"] or "")
    )
    demand((job := status("ranks"))["ended_unix_seconds"], job["reason"])
