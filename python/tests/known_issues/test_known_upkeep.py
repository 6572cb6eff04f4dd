"""Open bugs in backing up, restoring and looking after a cluster. Each has a page in journal/bugs."""

import os

import pytest
from sites import (
    SHORT,
    Site,
    do,
    stop,
    submit,
)
from sites import site as site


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
