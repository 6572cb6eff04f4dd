"""Upgrading, moving and checking a store."""

import itertools
import os
import re
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

import pytest
from sites import SHORT, Site, attempt, do, status, stop, submit
from sites import site as site
from support import wait_until

import lockstep

HERE = Path(__file__).resolve().parent
RELEASES = HERE.parents[1] / "crates/lockstep/tests/releases"
CLUSTER_USER = 61_003
AS_ROOT = "env -u USER_ID"

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as two users")


@pytest.fixture
def isolated(site: Site, monkeypatch: pytest.MonkeyPatch) -> Site:
    """A site whose commands see its folder as /tmp."""
    monkeypatch.setenv("PATH", str(HERE / "isolated"), prepend=os.pathsep)
    return site


@pytest.fixture
def unprivileged(isolated: Site, monkeypatch: pytest.MonkeyPatch) -> Site:
    """A site whose commands run as a user of their own."""
    os.chown(".", CLUSTER_USER, CLUSTER_USER)
    monkeypatch.setenv("USER_ID", str(CLUSTER_USER))
    return isolated


def unpack(name: str, folder: Path = RELEASES) -> str:
    """Puts a recording where an isolated site sees it at the path in its log, and returns its store."""
    root = f"lockstep-release-{name}"
    os.mkdir(root)
    subprocess.run(["tar", "-xf", folder / f"{name}.tar.gz", "-C", root], check=True)
    # Without beacons, the commands do not spend seconds watching them.
    shutil.rmtree(f"{root}/store/coordinators")
    return f"{root}/store"


def migrate_in_place(store: str) -> None:
    """Migrates a recording as the machine that made it would have, where no file has a new change time."""
    do(f"cc -shared -fPIC -o in_place.so {RELEASES.parent}/end_to_end/upgrades/in_place.c")
    do(f"env LD_PRELOAD=./in_place.so lockstep store migrate --store {store}")


def happens_within(seconds: float, condition: Callable[[], object]) -> bool:
    deadline = time.monotonic() + seconds
    wait_until(lambda: condition() or time.monotonic() > deadline)
    return bool(condition())


def test_an_adopted_copy_of_an_earlier_release_resumes_its_job(isolated: Site) -> None:
    os.rename(unpack("8565f6d"), "store")
    do("lockstep store adopt --store store")
    isolated.lead()
    isolated.work()
    for job in "committed", "queued", "queued-python":
        attempt(f"lockstep cancel {job} --store store")
    do("lockstep resume running --store store")

    def is_decided() -> bool:
        job = status("running")
        return job["state"] in ("running", "done", "failed") or "token" in (job["reason"] or "")

    wait_until(is_decided)
    report = status("running")
    assert report["state"] in ("running", "done"), report["reason"]


def test_a_migration_that_does_not_see_a_finished_output_does_not_disown_it(isolated: Site) -> None:
    store = unpack("cfb7f4f")
    output = Path(store).with_name("done")
    os.rename(output, "away")
    attempt(f"lockstep store migrate --store {store}")
    os.rename("away", output)
    do(f"lockstep store migrate --store {store}")
    isolated.lead(store)
    do(f"lockstep wait done --store {store}")


def test_a_store_that_has_claimed_outputs_by_two_paths_is_migrated(
    isolated: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    store = Path(unpack("8565f6d"))
    other = store.with_name("other")
    other.mkdir()
    monkeypatch.setenv("MOUNT", f"--bind {store} {other}")
    (claim,) = store.parent.glob(".queued.lockstep/claim-*")
    claim.write_bytes(claim.read_bytes().replace(bytes(store), bytes(other)))
    replies = [attempt(f"lockstep store migrate --store {path}") for path in (store, other)]
    assert any(reply.returncode == 0 for reply in replies), replies


def test_a_repeated_prepare_of_the_first_release_is_known_as_the_same_job(isolated: Site) -> None:
    store = unpack("cfb7f4f-defaults", HERE / "recordings")
    root = Path(store).parent
    migrate_in_place(store)
    isolated.lead(store)
    job = f"--input {root}/links.tsv --output {root}/graph --job-id graph --store {store}"
    said = attempt(f"lockstep prepare {job}").stderr
    assert "no record of the job's files" in said and "other options" not in said, said


def test_a_migrated_job_gets_all_of_its_workers_back_from_a_slow_rollout(isolated: Site) -> None:
    store = unpack("cfb7f4f-defaults", HERE / "recordings")
    migrate_in_place(store)
    isolated.lead(store)
    isolated.work("a", store)
    happens_within(50, lambda: status("endless", store)["state"] == "running")
    isolated.work("b", store)
    has_both = happens_within(60, lambda: len(status("endless", store)["workers"]) == 2)
    assert has_both, status("endless", store)["workers"]


def test_a_backup_at_a_stores_former_path_is_refused_until_it_is_adopted(site: Site) -> None:
    stop(site.lead("former"))
    os.rename("former", "store")
    do("lockstep store alias --store store")
    leader = site.lead()
    submit(SHORT)
    stop(leader)
    do("cp -a store former")
    site.start("coordinator --store former")
    reply = attempt("lockstep cancel ranks --store former")
    assert "store adopt" in reply.stderr, reply


def test_a_result_from_python_moves_with_its_store(site: Site) -> None:
    leader, worker = site.lead(), site.work()
    with lockstep.connect("store") as cluster:
        job = cluster.submit("wcc", [(1, 2), (3, 4)], job_id="labels")
        do(f"lockstep wait {job.id} --store store")
    stop(worker)
    stop(leader)
    os.rename("store", "moved")
    do("lockstep store alias --store moved")
    site.lead("moved")
    do("lockstep wait labels --store moved")


def test_the_doctor_passes_a_sound_cluster_by_an_alias_of_its_store(
    isolated: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    isolated.lead()
    isolated.work()
    os.mkdir("other")
    monkeypatch.setenv("MOUNT", "--bind store other")
    do("lockstep store alias --store other")
    do("lockstep doctor --store other --exchange-bytes 1KiB --time-limit 8s")


@needs_root
@pytest.mark.parametrize("keeps_folder", [False, True])
@pytest.mark.parametrize("keeps_owners", [False, True])
def test_a_store_that_root_restores_belongs_to_its_user(
    unprivileged: Site, keeps_folder: bool, keeps_owners: bool
) -> None:
    leader = unprivileged.lead()
    do(f"lockstep submit {SHORT} --output ranks --job-id ranks --store store")
    stop(leader)
    os.remove("store/log-copy/000000000001")
    do(f"{AS_ROOT} lockstep store backup backup --store store")
    if not keeps_owners:
        do("chown -R 0:0 backup")
    do("find store -mindepth 1 -delete" if keeps_folder else "rm -r store")
    do(f"{AS_ROOT} lockstep store backup store --store backup")
    assert not do(f"find store -not -user {CLUSTER_USER}")
    unprivileged.lead()
    assert status("ranks")["state"] == "queued"


@needs_root
def test_root_puts_no_backup_into_a_strangers_folder(unprivileged: Site) -> None:
    stop(unprivileged.lead())
    os.mkdir("backup")
    os.chown("backup", CLUSTER_USER + 1, CLUSTER_USER + 1)
    assert "another user" in attempt(f"{AS_ROOT} lockstep store backup backup --store store").stderr
    assert (os.listdir("backup"), os.stat("backup").st_uid) == ([], CLUSTER_USER + 1)


@needs_root
def test_a_copy_that_root_adopts_stays_usable_by_its_owner(unprivileged: Site) -> None:
    stop(unprivileged.lead())
    do("cp -a store backup")
    if attempt(f"{AS_ROOT} lockstep store adopt --store backup").returncode != 0:
        do("lockstep store adopt --store backup")
    do("lockstep token --store backup")


@needs_root
def test_a_job_that_root_submits_harms_no_later_one(unprivileged: Site) -> None:
    unprivileged.lead()
    unprivileged.work()
    Path("links.tsv").write_text("1 2\n")
    os.chmod("links.tsv", 0o644)
    job = "lockstep submit wcc --input links.tsv --store store"
    attempt(f"{AS_ROOT} {job} --output first")
    do(f"{job} --output second --job-id second")
    do("lockstep wait second --store store")


@needs_root
def test_the_doctor_passes_a_sound_cluster_for_root(unprivileged: Site) -> None:
    unprivileged.lead()
    unprivileged.work()
    do(f"{AS_ROOT} lockstep doctor --store store --exchange-bytes 1KiB")


def test_the_doctor_misses_no_worker_that_an_upgrade_has_left_behind(isolated: Site) -> None:
    """A worker of the first release never dials a later leader, so one that is absent stands for it."""
    store = unpack("cfb7f4f-defaults", HERE / "recordings")
    do(f"lockstep store migrate --store {store}")
    isolated.lead(store, "--failure-timeout 10s")
    do(f"lockstep cancel endless --store {store}")
    isolated.work("a", store)
    reply = attempt(f"lockstep doctor --store {store} --exchange-bytes 1KiB")
    assert re.search("PROBLEM: .*(release|build|upgrade)", reply.stdout), reply.stdout


def test_a_standby_that_cannot_write_its_store_is_not_ready(isolated: Site) -> None:
    isolated.lead()
    process = isolated.start("coordinator --store store --http 127.0.0.1:0")

    def ports() -> list[str]:
        return re.findall(r"serving HTTP at \S+:(\d+)\W", Path("processes.log").read_text())

    def is_ready() -> bool:
        with closing(HTTPConnection("127.0.0.1", int(ports()[1]), timeout=60)) as standby:
            standby.request("GET", "/healthz/ready")
            return standby.getresponse().status == 200

    wait_until(lambda: len(ports()) == 2)
    wait_until(is_ready)
    as_its_user = "--user --preserve-credentials" if os.geteuid() else ""
    do(f"nsenter --target {process.pid} --mount {as_its_user} mount -o remount,bind,ro /tmp")
    assert happens_within(60, lambda: not is_ready()), "it says that it could take over"


def test_a_live_store_is_not_adopted_whatever_its_failure_timeout(site: Site) -> None:
    site.lead(options="--failure-timeout 120s")
    # A try may happen to see a beacon change.
    for _ in range(5):
        reply = attempt("lockstep store adopt --store store")
        assert reply.returncode != 0, reply.stderr


def test_the_doctor_finds_a_worker_that_nobody_can_dial(site: Site) -> None:
    site.lead()
    site.work("m")
    closed = site.enter_context(socket.socket())
    closed.bind(("127.0.0.1", 0))
    # Their order decides which end of a link dials.
    for name in "az":
        worker = site.work(name, options=f"--advertise 127.0.0.1:{closed.getsockname()[1]}")
        reply = attempt("lockstep doctor --store store --exchange-bytes 1KiB")
        assert reply.returncode != 0, reply.stdout
        stop(worker)
        wait_until(lambda: len(status()["workers"]) == 1)


def test_a_job_from_python_runs_by_an_alias_of_its_store(site: Site) -> None:
    site.lead()
    site.work()
    os.mkdir("other")
    program = "import lockstep; assert lockstep.connect('other').wcc([(1, 2)]).to_dict() == {1: 1, 2: 1}"
    lines = 'mount --bind store other && lockstep store alias --store other && exec "$@"'
    namespace = ["unshare", "--mount", *["--map-root-user"] * (os.geteuid() != 0)]
    subprocess.run(
        [*namespace, "sh", "-c", lines, "sh", sys.executable, "-c", program], check=True, timeout=120
    )


def test_a_migrated_store_has_a_beacon_that_the_first_release_can_read(isolated: Site) -> None:
    store = unpack("cfb7f4f")
    do(f"lockstep store migrate --store {store}")
    isolated.lead(store)
    # That is postcard: the coordinator's number, the address's length, and the address.
    wait_until(
        lambda: any(
            re.match(rb"\0.127\.0\.0\.1:", it.read_bytes()) for it in Path(store).glob("coordinators/[!.]*")
        )
    )


@needs_root
@pytest.mark.parametrize("release", ["8565f6d", "eff07101"])
@pytest.mark.parametrize("trouble", ["none", "a copy", "no output's disk", "interruptions"])
@pytest.mark.parametrize("tool", ["store migrate", "store adopt", "store alias", "doctor --time-limit 1s"])
def test_a_tool_that_root_runs_changes_nothing_outside_the_store_and_leaves_it_to_its_owner(
    unprivileged: Site, release: str, trouble: str, tool: str
) -> None:
    store = Path(unpack(release))
    root = store.parent
    if trouble == "a copy":
        store = shutil.copytree(store, Path("copy"))
    if trouble == "no output's disk":
        (root / "away").mkdir()
        for folder in [*root.glob(".*lockstep*"), root / "committed", root / "done"]:
            folder.rename(root / "away" / folder.name)
    do(f"chown -R {CLUSTER_USER}:{CLUSTER_USER} {root} {store}")

    def outside() -> dict[Path, int]:
        return {it: it.stat().st_ctime_ns for it in [root, *root.rglob("*")] if not it.is_relative_to(store)}

    before, command = outside(), f"lockstep {tool} --store {store}"
    if trouble == "interruptions":
        do(f"cc -shared -fPIC -o interrupt.so {RELEASES.parent}/end_to_end/upgrades/interrupt.c")
        for step in itertools.count(1):
            if attempt(f"{AS_ROOT} LD_PRELOAD=./interrupt.so KILL_AT_SYNC={step} {command}").returncode >= 0:
                break
    reply = attempt(f"{AS_ROOT} {command}")
    must_succeed = tool == "store adopt" or (tool == "store migrate" and trouble in ("none", "interruptions"))
    assert reply.returncode in ([0] if must_succeed else [0, 1]), reply
    assert outside() == before
    # Nothing uses the hidden file of a write that was killed.
    assert {it.stat().st_uid for it in store.rglob("[!.]*")} == {CLUSTER_USER}
    if reply.returncode == 0:
        unprivileged.lead(str(store))
        assert status("done", str(store))["state"] == "done"


@needs_root
def test_roots_doctor_finds_a_store_that_every_user_can_write_to(isolated: Site) -> None:
    isolated.lead()
    isolated.work()
    # A store within a private folder would be safe.
    os.chmod(".", 0o755)
    os.chmod("store", 0o777)
    reply = attempt("lockstep doctor --store store --exchange-bytes 1KiB")
    assert "every user" in reply.stdout


def test_a_migration_does_not_vouch_for_a_part_that_was_cut_after_its_jobs_end(isolated: Site) -> None:
    store = unpack("cfb7f4f")
    os.truncate(min(Path(store).with_name("done").glob("part-*")), 4)
    do(f"lockstep store migrate --store {store}")
    isolated.lead(store)
    assert attempt(f"lockstep wait done --store {store}").returncode == 1


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_migration_does_not_vouch_for_an_input_that_an_older_file_has_replaced(
    isolated: Site, is_restored: bool
) -> None:
    store = unpack("cfb7f4f-defaults", HERE / "recordings")
    root = Path(store).parent
    written = (root / "links.tsv").stat().st_mtime - 3600
    Path("other.tsv").write_text("7\t8\n")
    os.utime("other.tsv", (written, written))
    os.rename("other.tsv", root / "links.tsv")
    if is_restored:
        os.rename(store, "backup")
        do(f"cp -a backup {store}")
    do(f"lockstep store migrate --store {store}")
    isolated.lead(store)
    job = f"--input {root}/links.tsv --output {root}/graph --job-id graph"
    reply = attempt(f"lockstep prepare {job} --store {store}")
    assert reply.returncode == 1, reply.stderr


def test_a_repeated_submission_of_a_held_job_gets_an_answer(isolated: Site) -> None:
    store = unpack("8565f6d")
    do(f"lockstep store adopt --store {store}")
    isolated.lead(store)
    reply = attempt(f"lockstep submit {SHORT} --output ranks --job-id queued --store {store}")
    assert "with other options" in reply.stderr, reply.stderr


def test_cancelling_a_job_that_a_migration_holds_frees_its_output(isolated: Site) -> None:
    store = unpack("2fdcd74")
    root = Path(store).parent
    for edges in root.glob("*.tsv"):
        edges.unlink()
    do(f"lockstep store migrate --store {store}")
    isolated.lead(store)
    assert "held" in status("committed", store)["reason"]
    do(f"lockstep cancel committed --store {store}")
    wait_until(lambda: status("committed", store)["state"] == "cancelled")
    assert not list(root.glob("committed/*")) + list(root.glob(".committed.lockstep/*"))
