"""Finding a job's files in a store that is moved or mounted at different paths, or without its listing."""

import json
import os
import shutil
from pathlib import Path

import pytest
from sites import SHORT, Process, Site, await_hold, do, status, stop, submit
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
def test_a_job_without_a_listing_stops_if_its_initial_values_are_new(site: Site, has_gained: bool) -> None:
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
    if has_gained:
        await_hold()
    else:
        wait_until(lambda: (it := status("ranks"))["state"] == "failed" or "no files" in (it["reason"] or ""))
        assert (job := status("ranks"))["state"] == "failed", job["reason"]


def move(store: str, to: str) -> None:
    os.rename(store, to)
    do(f"lockstep store alias --store {to}")


@pytest.mark.parametrize("is_early", [False, True])
def test_a_client_that_waits_for_the_first_leader_after_a_move_keeps_its_paths(
    site: Site, is_early: bool
) -> None:
    stop(site.lead("first"))
    move("first", "store")
    if not is_early:
        site.lead()
    client = site.start(f"submit {SHORT} --output store/data/ranks --job-id ranks --store store")
    if is_early:
        # A client leaves its token once it has read a beacon.
        wait_until(lambda: list(Path("store").rglob(".lockstep-token-*")))
        site.lead()
    assert client.wait(60) == 0
    assert status("ranks")["output"] == os.path.realpath("store/data/ranks")


@pytest.mark.parametrize("is_uncounted", [False, True])
def test_a_backup_is_refused_at_the_path_that_its_store_has_left(site: Site, is_uncounted: bool) -> None:
    shut_down(site.lead("first"), "first")
    do("cp -a first backup")
    move("first", "store")
    if is_uncounted:
        # The builds before that field retired URLs too.
        identity = json.loads(Path("store/identity").read_text())
        del identity["moves"]
        Path("store/identity").write_text(json.dumps(identity))
    os.rename("backup", "first")
    coordinator = site.start("coordinator --store first")
    wait_until(lambda: coordinator.poll() or Path("processes.log").read_text().count("leading in term") > 1)
    assert coordinator.poll(), "the backup passes for the store"


@pytest.mark.parametrize("has_successor", [False, True])
def test_an_output_that_was_put_back_survives_a_restore(site: Site, has_successor: bool) -> None:
    leader = site.lead()
    site.work()
    do(f"lockstep submit {SHORT} --output store/data/ranks --job-id monday --store store")
    do("lockstep wait monday --store store")
    os.rename("store/data/ranks", "store/data/previous")
    if has_successor:
        do(f"lockstep submit {SHORT} --output store/data/ranks --job-id tuesday --store store")
        do("lockstep wait tuesday --store store")
        shutil.rmtree("store/data/ranks")
    os.rename("store/data/previous", "store/data/ranks")
    do("lockstep wait monday --store store")
    shut_down(leader, "store")
    do("cp -r store/data copy")
    shutil.rmtree("store/data")
    os.rename("copy", "store/data")
    site.lead()
    do("lockstep wait monday --store store")
