"""Open bugs in submitting from another mount of the store. Each has a page in journal/bugs."""

from pathlib import Path

import pytest
from sites import SHORT, Site, attempt, do, status, stop
from sites import site as site
from test_store_mounts import elsewhere, shut_down


class BrokenPromise(Exception):
    """Only this is expected, so that a mistake in setting a case up still fails its test."""


def without_and_with(page: str) -> list[object]:
    """Returns the values of a case's trigger."""
    known = pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=f"journal/bugs/{page}.md")
    return [False, pytest.param(True, marks=known)]


def repeat(submission: str, complaint: str) -> None:
    reply = attempt(submission)
    if complaint in reply.stderr:
        raise BrokenPromise(reply.stderr)
    assert reply.returncode == 0, reply


@pytest.mark.parametrize("is_elsewhere", without_and_with("an-input-on-another-mount-passes-for-changed"))
def test_a_repeated_submission_finds_its_input_in_the_store_unchanged(site: Site, is_elsewhere: bool) -> None:
    do("mkdir server mounted")
    site.lead("server/first")
    site.work(store="server/first")
    do(f"{elsewhere('server/first')} lockstep store alias --store mounted")
    Path("server/first/links.tsv").write_text("1 2\n")
    machine, store = (elsewhere("server/first"), "mounted") if is_elsewhere else ("", "server/first")
    words = (
        f"submit wcc --input {store}/links.tsv --output {store}/data/labels --job-id labels --store {store}"
    )
    do(f"{machine} lockstep {words}")
    do("lockstep wait labels --store server/first")
    repeat(f"{machine} lockstep {words}", "its input has changed")


@pytest.mark.parametrize("is_elsewhere", without_and_with("a-client-on-the-leaders-mount-keeps-its-paths"))
def test_a_repeated_submission_finds_its_job_under_a_leader_on_another_mount(
    site: Site, is_elsewhere: bool
) -> None:
    do("mkdir server mounted")
    first = site.lead("server/first")
    do(f"{elsewhere('server/first')} lockstep store alias --store mounted")
    shut_down(first, "server/first")
    machine = elsewhere("server/first", sees_server=True)
    leader = site.start("coordinator --store mounted", machine)
    site.start("worker --store server/first --threads 1", machine)
    nightly = f"{machine} lockstep submit {SHORT} --output mounted/data/ranks --job-id ranks --store mounted"
    do(nightly)
    do("lockstep wait ranks --store server/first")
    stop(leader)
    store = "server/first" if is_elsewhere else "mounted"
    site.start(f"coordinator --store {store}", machine)
    status(store="server/first")
    repeat(nightly, "with other options")
