"""Open bugs in using a store after it has been moved. Each has a page in journal/bugs."""

import json
import os
from pathlib import Path

import pytest
from sites import SHORT, Site, do, status
from sites import site as site
from test_store_mounts import elsewhere, move, shut_down


class BrokenPromise(Exception):
    """Only this is expected, so that a mistake in setting a case up still fails its test."""


def without_and_with(page: str) -> list[object]:
    """Returns the values of a case's trigger."""
    known = pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=f"journal/bugs/{page}.md")
    return [False, pytest.param(True, marks=known)]


def demand_output_in(store: str) -> None:
    if (output := status("ranks", store)["output"]) != os.path.realpath(f"{store}/data/ranks"):
        raise BrokenPromise(output)


@pytest.mark.parametrize("is_moved", without_and_with("a-client-follows-a-leader-to-a-retired-url"))
def test_a_client_at_the_first_url_keeps_its_paths_under_a_leader_on_another_mount(
    site: Site, is_moved: bool
) -> None:
    do("mkdir server mounted")
    store = "server/second" if is_moved else "server/first"
    leader = site.lead("server/first")
    do(f"{elsewhere('server/first')} lockstep store alias --store mounted")
    shut_down(leader, "server/first")
    if is_moved:
        move("server/first", store)
    site.start("coordinator --store mounted", elsewhere(store, sees_server=True))
    do(f"lockstep submit {SHORT} --output {store}/data/ranks --job-id ranks --store {store}")
    # Only a client that has the leader's URL shows the path as it is in the log.
    job = json.loads(do(f"{elsewhere(store)} lockstep status ranks --json --store mounted"))
    if job["output"] != os.path.realpath(f"{store}/data/ranks"):
        raise BrokenPromise(job["output"])


@pytest.mark.parametrize("is_locked", without_and_with("a-client-translates-to-a-place-that-is-locked"))
def test_a_client_with_a_link_uses_a_store_whose_former_place_is_locked(site: Site, is_locked: bool) -> None:
    as_a_user = "setpriv --bounding-set -dac_override,-dac_read_search" * (os.geteuid() == 0)
    os.mkdir("old")
    shut_down(site.lead("old/store"), "old/store")
    os.rename("old/store", "store")
    os.chmod("old", 0 if is_locked else 0o700)
    do(f"{as_a_user} lockstep store alias --store store")
    os.chmod("old", 0o700)
    os.symlink("store", "current")
    site.lead()
    do(f"lockstep submit {SHORT} --output store/data/ranks --job-id ranks --store current")
    demand_output_in("store")


@pytest.mark.parametrize("is_earlier", without_and_with("a-third-mount-of-an-earlier-releases-store"))
def test_a_client_on_a_third_path_names_files_by_the_first_url(site: Site, is_earlier: bool) -> None:
    do("mkdir server mounted third")
    first = site.lead("server/first")
    third = elsewhere("server/first", "third")
    do(f"{elsewhere('server/first')} lockstep store alias --store mounted")
    do(f"{third} lockstep store alias --store third")
    shut_down(first, "server/first")
    if is_earlier:
        identity = Path("server/first/identity")
        identity.write_text(json.dumps(json.loads(identity.read_text()) | {"format": 3}))
    site.start("coordinator --store mounted", elsewhere("server/first", sees_server=True))
    do(f"{third} lockstep submit {SHORT} --output third/data/ranks --job-id ranks --store third")
    demand_output_in("server/first")
