"""Finding a job's files in a store that machines mount at different paths, or without its listing."""

import os
import shutil
from pathlib import Path

import pytest
from sites import SHORT, Process, Site, do, status, stop, submit
from sites import site as site
from support import wait_until


def elsewhere(store: str, path: str = "mounted", sees_server: bool = False) -> str:
    """Returns a wrapper that plays a machine which mounts a store of `server` at this path."""
    hide = "true" if sees_server else "mount -t tmpfs none server"
    script = f"{path}-{sees_server}.sh"
    Path(script).write_text(
        f'mount --bind {store} {path} && {hide} && XDG_STATE_HOME=$PWD/{path}-state exec "$@"'
    )
    return f"unshare --mount {'--map-root-user' * (os.geteuid() != 0)} sh {script}"


def shut_down(leader: Process, store: str) -> None:
    stop(leader)
    # Without beacons, nobody needs to watch for a living coordinator.
    shutil.rmtree(f"{store}/coordinators")


@pytest.mark.parametrize("store", ["server/first", "server/second"])
def test_a_coordinator_on_another_mount_leaves_the_jobs_files_where_they_are(site: Site, store: str) -> None:
    do("mkdir server mounted")
    leader = site.lead("server/first")
    do(f"{elsewhere('server/first')} lockstep store alias --store mounted")
    if store != "server/first":
        shut_down(leader, "server/first")
        os.rename("server/first", store)
        do(f"lockstep store alias --store {store}")
        leader = site.lead(store)
    worker = site.work(store=store)
    do(f"lockstep submit {SHORT} --output {store}/data/ranks --job-id ranks --store {store}")
    do(f"lockstep wait ranks --store {store}")
    stop(worker)
    shut_down(leader, store)
    other = site.start("coordinator --store mounted", elsewhere(store))
    status(store=store)
    site.start(f"coordinator --store {store}")
    wait_until(lambda: "standing by" in Path("processes.log").read_text())
    stop(other)
    do(f"lockstep wait ranks --store {store}")


@pytest.mark.parametrize("has_gained", [False, True])
def test_a_job_without_a_listing_fails_if_its_initial_values_are_new(site: Site, has_gained: bool) -> None:
    leader = site.lead()
    os.mkdir("links")
    Path("links/a.tsv").write_text("1 2\n")
    Path("initial.tsv").write_text("1 0.5\n2 0.5\n")
    submit("pagerank --iterations 3 --input links --initial initial.tsv")
    stop(leader)
    shutil.rmtree("store/jobs/ranks")
    gained = Path("links/b.tsv" if has_gained else "elsewhere.tsv")
    gained.write_text("2 1\n")
    # The disk's clock is coarse.
    while os.stat("initial.tsv").st_ctime_ns <= gained.stat().st_ctime_ns:
        Path("initial.tsv").write_text("1 0.25\n2 0.75\n")
    site.lead()
    site.work()
    wait_until(lambda: (it := status("ranks"))["state"] == "failed" or "no files" in (it["reason"] or ""))
    job = status("ranks")
    assert job["state"] == "failed", job["reason"]


@pytest.mark.parametrize(
    "leaders_url",
    ["server/first", "mounted"],
)
def test_a_client_on_a_third_path_names_files_as_the_workers_see_them(site: Site, leaders_url: str) -> None:
    do("mkdir server mounted third")
    first = site.lead("server/first")
    third = elsewhere("server/first", "third")
    do(f"{elsewhere('server/first')} lockstep store alias --store mounted")
    do(f"{third} lockstep store alias --store third")
    shut_down(first, "server/first")
    site.start(f"coordinator --store {leaders_url}", elsewhere("server/first", sees_server=True))
    do(f"{third} lockstep submit {SHORT} --output third/data/ranks --job-id ranks --store third")
    output = status("ranks", "server/first")["output"]
    assert output == os.path.realpath("server/first/data/ranks")
