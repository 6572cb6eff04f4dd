"""Open bugs in backing up, restoring and looking after a cluster. Each has a page in journal/bugs."""

import os

import pytest
from sites import (
    SHORT,
    Site,
    attempt,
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


@known("inputs-in-a-store-are-followed-to-the-wrong-place")
def test_a_job_without_a_listing_outlives_a_restore_that_rounds_its_inputs_time(site: Site) -> None:
    leader = site.lead()
    with open("store/links.tsv", "w") as links:
        links.write("1 2\n")
    os.utime("store/links.tsv", (1e9 + 0.5, 1e9 + 0.5))
    submit("wcc --input store/links.tsv")
    stop(leader)
    do("rm -r store/jobs/ranks")
    os.utime("store/links.tsv", (1e9, 1e9))
    site.lead()
    site.work()
    demand((reply := attempt("timeout 20 lockstep wait ranks --store store")).returncode == 0, reply.stderr)
