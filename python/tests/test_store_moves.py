"""Copying, moving and sharing a store."""

import json
import os
import shutil
import subprocess
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from threading import Thread

import pytest
from sites import SHORT, Site, attempt, back_up, do, resume_held_job, status, stop, submit
from sites import site as site
from support import wait_until
from test_store_tools import AS_ROOT, CLUSTER_USER, needs_root, unpack
from test_store_tools import isolated as isolated
from test_store_tools import unprivileged as unprivileged


def with_own_mounts(lines: str) -> subprocess.CompletedProcess[str]:
    namespace = ["unshare", "--mount", *["--map-root-user"] * (os.geteuid() != 0)]
    return subprocess.run([*namespace, "sh", "-c", lines], capture_output=True, text=True, timeout=120)


def submit_labels(edges: str, store: str = "store") -> subprocess.CompletedProcess[str]:
    return attempt(f"lockstep submit wcc --input {edges} --output labels --job-id labels --store {store}")


def assert_labels(store: str) -> None:
    def is_decided() -> bool:
        job = status("labels", store)
        return job["state"] in ("done", "failed") or "has vanished" in (job["reason"] or "")

    wait_until(is_decided)
    job = status("labels", store)
    assert job["state"] == "done", job["reason"]


def test_a_backup_is_whole_although_its_disk_was_full_for_a_round(site: Site) -> None:
    stop(site.lead())
    Path("store/table").write_bytes(os.urandom(1 << 20))
    os.mkdir("disk")
    reply = with_own_mounts(
        """
        mount -t tmpfs -o size=512k none disk || exit
        lockstep store backup disk/backup --store store 2>warnings & backup=$!
        until grep -qs "trying again" warnings; do sleep 0.1; done
        mount -t tmpfs -o remount,size=16m none disk
        wait $backup && diff -rq --exclude secret --exclude backup.lockstep store disk/backup
        """
    )
    assert reply.returncode == 0, reply
    assert not reply.stdout, reply.stdout


def test_a_copy_on_another_file_system_is_not_migrated_as_the_original(isolated: Site) -> None:
    store = unpack("8565f6d")
    os.rename(store, "recorded")
    reply = with_own_mounts(
        f"""
        for disk in {store} copy; do
            mkdir $disk && mount -t tmpfs none $disk && cp -a recorded/. $disk || exit 9
        done
        lockstep store migrate --store copy
        """
    )
    assert reply.returncode != 0, reply.stderr
    assert "belongs to the store" in reply.stderr, reply


@pytest.fixture
def other_machine(isolated: Site) -> str:
    """Returns the MOUNT of a machine that sees the folder `here/disk` as `here`."""
    os.makedirs("here/disk")
    return "--bind here/disk here"


def test_a_store_that_got_an_alias_while_it_was_stopped_is_restored_at_its_own_url(
    isolated: Site, other_machine: str
) -> None:
    store = "here/disk/store"
    stop(isolated.lead(store))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("MOUNT", other_machine)
        do("lockstep store alias --store here/store")
    os.rename(store, "lost")
    do(f"cp -a lost {store}")
    isolated.start(f"coordinator --store {store}")
    reply = attempt(f"lockstep status --store {store}")
    assert "may be a copy" not in reply.stderr, reply.stderr
    assert reply.returncode == 0, reply


@pytest.mark.parametrize("is_queued", [False, True])
def test_workers_find_their_input_although_the_leader_has_another_path_to_the_store(
    isolated: Site, other_machine: str, is_queued: bool
) -> None:
    store = "here/disk/store"
    leader = isolated.lead(store)
    Path(store, "links.tsv").write_text("1 2\n")
    if is_queued:
        submit_labels(f"{store}/links.tsv", store).check_returncode()
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("MOUNT", other_machine)
        do("lockstep store alias --store here/store")
        stop(leader)
        isolated.lead("here/store")
    if not is_queued:
        submit_labels(f"{store}/links.tsv", store).check_returncode()
    isolated.work(store=store)
    assert_labels(store)


@needs_root
def test_a_job_that_root_submits_harms_no_later_one_in_a_groups_store(unprivileged: Site) -> None:
    do(f"install -d -g {CLUSTER_USER} -m 2770 store")
    unprivileged.lead()
    unprivileged.work()
    Path("links.tsv").write_text("1 2\n")
    os.chmod("links.tsv", 0o644)
    first = f"{AS_ROOT} lockstep submit wcc --input links.tsv --output first --store store"
    subprocess.run(first.split(), umask=0o022, timeout=120)
    submit_labels("links.tsv").check_returncode()
    assert_labels("store")


@pytest.mark.parametrize(("copy", "tool"), [("mv", "alias"), ("cp -a", "adopt")])
def test_a_job_that_is_submitted_after_a_move_keeps_its_output(site: Site, copy: str, tool: str) -> None:
    stop(site.lead("data"))
    os.makedirs("data/ranks/monday")
    do(f"{copy} data store")
    do(f"lockstep store {tool} --store store")
    leader = site.lead()
    do(f"lockstep submit {SHORT} --output data/ranks/tuesday --job-id ranks --store store")
    stop(leader)
    site.lead()
    output = status("ranks")["output"]
    assert output == os.path.realpath("data/ranks/tuesday"), output


@pytest.mark.parametrize(("number", "code"), [(403, "AccessDenied"), (404, "NoSuchBucket")])
def test_an_alias_retires_a_deleted_bucket_but_none_that_it_may_not_read(
    site: Site, monkeypatch: pytest.MonkeyPatch, number: int, code: str
) -> None:
    class Refusal(BaseHTTPRequestHandler):
        error_message_format = f"<Error><Code>{code}</Code></Error>"

        def do_GET(self) -> None:
            self.send_error(number)

    server = site.enter_context(HTTPServer(("127.0.0.1", 0), Refusal))
    Thread(target=server.serve_forever).start()
    site.callback(server.shutdown)
    for name in [it for it in os.environ if it.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION":
        monkeypatch.setenv(name, "any")
    stop(site.lead())
    identity, bucket = Path("store/identity"), "s3://first/store"
    identity.write_text(json.dumps(json.loads(identity.read_text()) | {"urls": [bucket]}))
    do("lockstep store alias --store store")
    assert json.loads(identity.read_text())["former_urls"] == ([bucket] if number == 404 else [])


def test_a_backup_from_before_a_move_is_refused_at_the_former_path(site: Site) -> None:
    leader = site.lead()
    submit(SHORT)
    stop(leader)
    back_up()
    os.rename("store", "moved")
    do("lockstep store alias --store moved")
    site.lead("moved")
    os.rename("backup", "store")
    for command in "coordinator", "cancel ranks", "store alias":
        reply = attempt(f"lockstep {command} --store store")
        assert reply.returncode == 1 and "store adopt" in reply.stderr, reply
    do("lockstep store adopt --store store")
    site.lead()
    assert "held" in status("ranks")["reason"]
    assert list(Path("disk").glob(".lockstep-token-*"))


@pytest.mark.parametrize("change", ["added", "moved in", "replaced", "added and touched"])
def test_a_job_whose_listing_is_gone_reads_its_own_files_or_is_held(site: Site, change: str) -> None:
    leader = site.lead()
    os.mkdir("links")
    Path("older.tsv").write_text("3 4\n")
    Path("links/b.tsv").write_text("1 2\n")
    submit("wcc --input links")
    stop(leader)
    shutil.rmtree("store/jobs/ranks")
    if change == "moved in":
        os.rename("older.tsv", "links/a.tsv")
    else:
        Path("links/a.tsv").write_text("3 4\n")
    if change == "replaced":
        Path("links/b.tsv").write_text("1 3\n")
    # The disk's clock is coarse.
    while "touched" in change and os.stat("links/b.tsv").st_ctime_ns <= os.stat("links/a.tsv").st_ctime_ns:
        os.chmod("links/b.tsv", 0o644)
    site.lead()
    site.work()
    is_held = change in ("replaced", "added and touched")
    if is_held:
        resume_held_job()
    do("lockstep wait ranks --store store")
    assert status("ranks")["edges"] == (2 if is_held else 1)


def test_a_job_whose_listing_is_gone_is_held_if_its_newest_file_has_changed(site: Site) -> None:
    leader = site.lead()
    os.mkdir("links")
    Path("links/a.tsv").write_text("1 2\n")
    Path("ids.tsv").write_text("1\n2\n")
    submit("wcc --input links --vertices ids.tsv")
    stop(leader)
    shutil.rmtree("store/jobs/ranks")
    Path("links/b.tsv").write_text("3 4\n")
    while os.stat("ids.tsv").st_ctime_ns <= os.stat("links/b.tsv").st_ctime_ns:
        Path("ids.tsv").write_text("1\n2\n3\n4\n")
    site.lead()
    site.work()
    resume_held_job()
    do("lockstep wait ranks --store store")
    assert status("ranks")["vertices"] == 4
