"""Open bugs in upgrading, moving and checking a store. Each has a page in journal/bugs."""

import os
import re
import shutil
import subprocess
import time
from collections.abc import Callable
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

import pytest
from support import wait_until
from test_known_upkeep import SHORT, Site, attempt, demand, do, known, status, stop, submit
from test_known_upkeep import site as site

import lockstep

HERE = Path(__file__).resolve().parent
RELEASES = HERE.parents[2] / "crates/lockstep/tests/releases"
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


def happens_within(seconds: float, condition: Callable[[], object]) -> bool:
    deadline = time.monotonic() + seconds
    wait_until(lambda: condition() or time.monotonic() > deadline)
    return bool(condition())


def demand_success(line: str) -> None:
    demand((reply := attempt(line)).returncode == 0, reply.stdout + reply.stderr)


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
    demand((report := status("running"))["state"] in ("running", "done"), report["reason"])


def test_a_migration_that_does_not_see_a_finished_output_does_not_disown_it(isolated: Site) -> None:
    store = unpack("cfb7f4f")
    output = Path(store).with_name("done")
    os.rename(output, "away")
    attempt(f"lockstep store migrate --store {store}")
    os.rename("away", output)
    do(f"lockstep store migrate --store {store}")
    isolated.lead(store)
    demand_success(f"lockstep wait done --store {store}")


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
    demand(any(reply.returncode == 0 for reply in replies), replies)


def test_a_prepare_of_the_first_release_can_be_repeated_after_the_migration(isolated: Site) -> None:
    store = unpack("cfb7f4f-defaults", HERE)
    root = Path(store).parent
    do(f"lockstep store migrate --store {store}")
    isolated.lead(store)
    demand_success(
        f"lockstep prepare --input {root}/links.tsv --output {root}/graph --job-id graph --store {store}"
    )


def test_a_migrated_job_gets_all_of_its_workers_back_from_a_slow_rollout(isolated: Site) -> None:
    store = unpack("cfb7f4f-defaults", HERE)
    do(f"lockstep store migrate --store {store}")
    isolated.lead(store)
    isolated.work("a", store)
    happens_within(50, lambda: status("endless", store)["state"] == "running")
    isolated.work("b", store)
    has_both = happens_within(3, lambda: len(status("endless", store)["workers"]) == 2)
    demand(has_both, status("endless", store)["workers"])


def test_a_backup_at_a_stores_former_path_is_refused_until_it_is_adopted(site: Site) -> None:
    stop(site.lead("former"))
    os.rename("former", "store")
    do("lockstep store alias --store store")
    leader = site.lead()
    submit(SHORT)
    stop(leader)
    do("cp -a store former")
    site.start("coordinator --store former")
    demand("store adopt" in (reply := attempt("lockstep cancel ranks --store former")).stderr, reply)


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
    demand_success("lockstep wait labels --store moved")


def test_the_doctor_passes_a_sound_cluster_by_an_alias_of_its_store(
    isolated: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    isolated.lead()
    isolated.work()
    os.mkdir("other")
    monkeypatch.setenv("MOUNT", "--bind store other")
    do("lockstep store alias --store other")
    demand_success("lockstep doctor --store other --exchange-bytes 1KiB --time-limit 8s")


@needs_root
def test_a_copy_that_root_adopts_stays_usable_by_its_owner(unprivileged: Site) -> None:
    stop(unprivileged.lead())
    do("cp -a store backup")
    if attempt(f"{AS_ROOT} lockstep store adopt --store backup").returncode != 0:
        do("lockstep store adopt --store backup")
    demand_success("lockstep token --store backup")


@needs_root
def test_a_job_that_root_submits_harms_no_later_one(unprivileged: Site) -> None:
    unprivileged.lead()
    unprivileged.work()
    Path("links.tsv").write_text("1 2\n")
    os.chmod("links.tsv", 0o644)
    job = "lockstep submit wcc --input links.tsv --store store"
    attempt(f"{AS_ROOT} {job} --output first")
    demand_success(f"{job} --output second --job-id second")
    demand_success("lockstep wait second --store store")


@needs_root
def test_the_doctor_passes_a_sound_cluster_for_root(unprivileged: Site) -> None:
    unprivileged.lead()
    unprivileged.work()
    demand_success(f"{AS_ROOT} lockstep doctor --store store --exchange-bytes 1KiB")


def test_the_doctor_misses_no_worker_that_an_upgrade_has_left_behind(isolated: Site) -> None:
    """A worker of the first release never dials a later leader, so one that is absent stands for it."""
    store = unpack("cfb7f4f-defaults", HERE)
    do(f"lockstep store migrate --store {store}")
    isolated.lead(store, "--failure-timeout 10s")
    do(f"lockstep cancel endless --store {store}")
    isolated.work("a", store)
    reply = attempt(f"lockstep doctor --store {store} --exchange-bytes 1KiB")
    demand(re.search("PROBLEM: .*(release|build|upgrade)", reply.stdout), reply.stdout)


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
    demand(happens_within(10, lambda: not is_ready()), "it says that it could take over")


def test_a_live_store_is_not_adopted_whatever_its_failure_timeout(site: Site) -> None:
    site.lead(options="--failure-timeout 120s")
    # A try may happen to see a beacon change.
    for _ in range(5):
        demand((reply := attempt("lockstep store adopt --store store")).returncode != 0, reply.stderr)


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
    demand_success(f"lockstep wait queued --store {store}")
