"""Each process finds Lockstep's own files through its `--store`, and no path of a user's is translated."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import pytest
from sites import SHORT, Site, attempt, await_hold, do, status, stop
from sites import site as site
from support import wait_until
from test_store_mounts import elsewhere, move, shut_down
from test_store_tools import CLUSTER_USER, needs_root

import lockstep

LABELS = """
import sys, lockstep
with lockstep.connect(sys.argv[1]) as cluster:
    assert cluster.wcc([(1, 2), (3, 4)], vertices=[9]).to_dict() == {1: 1, 2: 1, 3: 3, 4: 3, 9: 9}
"""


class Machine(NamedTuple):
    store: str
    wrapper: str = ""


class Layout(NamedTuple):
    leader: Machine
    worker: Machine
    client: Machine


def found_with_aliases(site: Site, *paths: str) -> None:
    do(f"mkdir server {' '.join(paths)}")
    leader = site.lead("server/first")
    for path in paths:
        do(f"{elsewhere('server/first', path)} lockstep store alias --store {path}")
    shut_down(leader, "server/first")


def leader_on_a_retired_mount(site: Site) -> Layout:
    found_with_aliases(site, "mounted")
    move("server/first", "server/second")
    return Layout(Machine("mounted", elsewhere("server/second")), *[Machine("server/second")] * 2)


def three_mounts(site: Site) -> Layout:
    found_with_aliases(site, "mounted", "third")
    leader, client = (Machine(it, elsewhere("server/first", it)) for it in ("mounted", "third"))
    return Layout(leader, Machine("server/first"), client)


def three_mounts_of_an_earlier_release(site: Site) -> Layout:
    layout, identity = three_mounts(site), Path("server/first/identity")
    identity.write_text(json.dumps(json.loads(identity.read_text()) | {"format": 3}))
    return layout


def link_to_a_store_whose_former_place_is_locked(site: Site) -> Layout:
    as_a_user = "setpriv --bounding-set -dac_override,-dac_read_search" * (os.geteuid() == 0)
    os.mkdir("old")
    shut_down(site.lead("old/store"), "old/store")
    os.rename("old/store", "store")
    os.chmod("old", 0)
    do(f"{as_a_user} lockstep store alias --store store")
    os.chmod("old", 0o700)
    os.symlink("store", "current")
    return Layout(Machine("store"), Machine("store"), Machine("current"))


@pytest.mark.parametrize(
    "arrange",
    [
        leader_on_a_retired_mount,
        three_mounts,
        three_mounts_of_an_earlier_release,
        link_to_a_store_whose_former_place_is_locked,
    ],
)
def test_own_files_work_on_any_mount_and_a_users_path_stays_as_given(
    site: Site, arrange: Callable[[Site], Layout]
) -> None:
    leader, worker, client = arrange(site)
    site.start(f"coordinator --store {leader.store}", leader.wrapper)
    site.work(store=worker.store)
    Path("labels.py").write_text(LABELS)
    do(f"{client.wrapper} {sys.executable} labels.py {client.store}")
    do(f"{client.wrapper} lockstep doctor --store {client.store}")
    output = f"{client.store}/data/ranks"
    do(f"{client.wrapper} lockstep submit {SHORT} --output {output} --job-id ranks --store {client.store}")
    assert status("ranks", worker.store)["output"] == os.path.realpath(output)


def test_a_repeated_submission_finds_its_job_and_its_input_under_a_leader_on_any_mount(site: Site) -> None:
    found_with_aliases(site, "mounted")
    machine = elsewhere("server/first", sees_server=True)
    Path("server/first/links.tsv").write_text("1 2\n")
    job = "wcc --input mounted/links.tsv --output mounted/data/labels --job-id labels --store mounted"
    site.start("worker --store server/first --threads 1", machine)
    for store in "mounted", "server/first":
        leader = site.start(f"coordinator --store {store}", machine)
        for _ in range(2):
            do(f"{machine} lockstep submit {job}")
            do("lockstep wait labels --store server/first")
        stop(leader)


def test_pythons_job_follows_a_store_that_returns_without_an_alias(site: Site) -> None:
    stop(site.lead("first"))
    move("first", "store")
    leader = site.lead()
    with lockstep.connect("store") as cluster:
        job = cluster.submit("wcc", [(1, 2), (3, 4)])
    stop(leader)
    os.rename("store", "first")
    site.lead("first")
    site.work(store="first")
    with lockstep.connect("first") as cluster:
        assert cluster.job(job.id).wait().to_dict() == {1: 1, 2: 1, 3: 3, 4: 3}


@needs_root
def test_a_store_and_temporary_files_may_lie_below_another_users_link(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    os.mkdir("disk")
    os.symlink("disk", "data")
    os.lchown("data", CLUSTER_USER, CLUSTER_USER)
    monkeypatch.setenv("TMPDIR", os.path.abspath("data"))
    monkeypatch.setattr(tempfile, "tempdir", os.path.abspath("data"))
    assert lockstep.wcc([(1, 2)], workers=1).to_dict() == {1: 1, 2: 1}
    site.lead("data/store")
    site.work(store="data/store")
    with lockstep.connect("data/store") as cluster:
        assert cluster.wcc([(1, 2)]).to_dict() == {1: 1, 2: 1}
    for tool in "token", "doctor --exchange-bytes 1KiB", "store backup backup":
        do(f"lockstep {tool} --store data/store")
    Path("disk/private.tsv").write_text("1 2\n")
    os.chmod("disk/private.tsv", 0o600)
    with lockstep.connect("data/store") as cluster, pytest.raises(lockstep.JobError, match="another user"):
        cluster.wcc("data/private.tsv")


def test_a_job_whose_table_has_been_cut_short_fails(site: Site) -> None:
    site.lead()
    with lockstep.connect("store") as cluster:
        job = cluster.submit("wcc", [(1, 2), (3, 4)])
        (table,) = Path("store/clients").glob("*/edges.parquet")
        os.truncate(table, table.stat().st_size - 1)
        site.work()
        with pytest.raises(lockstep.JobError, match=r"the table `edges`.*changed"):
            job.wait()


@pytest.mark.parametrize("edges", ["*.tsv", "links.tsv"])
def test_a_job_waits_for_a_users_files_at_the_path_that_their_store_has_left(site: Site, edges: str) -> None:
    leader = site.lead()
    Path("store/links.tsv").write_text("1 2\n")
    submission = f"lockstep submit wcc --input store/{edges} --output store/data/labels --job-id labels"
    do(f"{submission} --store store")
    stop(leader)
    move("store", "moved")
    site.lead("moved")
    site.work(store="moved")
    wait_until(lambda: "store/data" in (status("labels", "moved")["reason"] or ""))
    os.symlink("moved", "store")
    do("lockstep wait labels --store moved")
    assert Path("moved/data/labels/_SUCCESS").exists()


@pytest.mark.parametrize("verdict", ["resume", "cancel"])
@pytest.mark.parametrize("has_listing", [False, True])
def test_a_job_whose_input_a_restore_has_touched_is_held(site: Site, has_listing: bool, verdict: str) -> None:
    leader, worker = site.lead(), site.work()
    # The job takes a superstep for each of these edges.
    Path("store/links.tsv").write_text("".join(f"{it} {it + 1}\n" for it in range(500_000)))
    os.utime("store/links.tsv", (1e9 + 0.5, 1e9 + 0.5))
    job = "sssp --source 0 --input store/links.tsv --output ranks"
    do(f"lockstep submit {job} --strict --checkpoint-every 100 --job-id ranks --store store")
    wait_until(lambda: status("ranks")["checkpoint_superstep"])
    worker.kill()
    stop(leader)
    if not has_listing:
        shutil.rmtree("store/jobs/ranks")
    # The content differs too, so the answer shows whether anything of the earlier graph has been kept.
    Path("store/links.tsv").write_text("0 3\n")
    os.utime("store/links.tsv", (1e9, 1e9))
    leader = site.lead()
    site.work("b")
    await_hold()
    stop(leader)
    site.lead()
    await_hold()
    do(f"lockstep {verdict} ranks --store store")
    assert attempt("lockstep wait ranks --store store").returncode == (verdict == "cancel")
    if verdict == "resume":
        do(f"lockstep verify {job}")
    wait_until(lambda: not list(Path().glob(".*lockstep*")))


def test_no_umask_opens_the_clients_folder_to_all_and_one_that_is_open_is_refused(site: Site) -> None:
    script = """
import os, pathlib, sys, lockstep
os.umask(0)
with lockstep.connect(sys.argv[1]) as cluster:
    result = cluster.wcc("generated:chain?length=10")
    job = cluster.submit("wcc", [(1, 2)], workers=2)
    files = [pathlib.Path(sys.argv[1], "clients"), *pathlib.Path(sys.argv[1], "clients").rglob("*")]
    assert {"edges.parquet", "_SUCCESS"} <= {it.name for it in files}, files
    assert not [it for it in files if it.stat().st_mode & 0o002]
"""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as store:
        os.chmod(store, 0o755)
        umask = os.umask(0)
        try:
            leader = site.lead(store)
            site.work(store=store)
        finally:
            os.umask(umask)
        subprocess.run([sys.executable, "-c", script, store], check=True)
        stop(leader)
        os.makedirs(f"{store}/clients", exist_ok=True)
        os.chmod(f"{store}/clients", 0o777)
        assert f"can write to {store}/clients" in attempt(f"lockstep coordinator --store {store}").stderr
