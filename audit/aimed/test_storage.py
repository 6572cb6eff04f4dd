"""Harm to the store or to an output is noticed, and a user's own files are left alone."""

import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from bucket import Bucket
from client import in_background
from rig import TIMEOUT_SECONDS, Rig, eventually, fail, succeed
from samples import write

SMALL = "wcc --input generated:chain?length=500"
ENDLESS = "checksum --iterations 100000000 --input generated:chain?length=500"
HARMS: dict[str, Callable[[Path], object]] = {
    "deleted": Path.unlink,
    "emptied": lambda file: file.write_bytes(b""),
    "cut": lambda file: file.write_bytes(file.read_bytes()[:-3]),
    "zeroed": lambda file: file.write_bytes(bytes(file.stat().st_size)),
}


@pytest.fixture
def bucket(monkeypatch: pytest.MonkeyPatch) -> Iterator[Bucket]:
    with Bucket() as server:
        in_background(server.serve_forever)
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"]:
            monkeypatch.setenv(name, "audit")
        yield server
        server.shutdown()


def reason_for_refusing(rig: Rig) -> str:
    """Starts a coordinator, which must exit with 1. Returns its log."""
    write("c0.log", "")
    rig.add_coordinator()
    assert rig.nodes.pop("c0").wait(TIMEOUT_SECONDS) == 1
    return Path("c0.log").read_text()


def test_p31_a_job_counts_as_done_only_while_its_files_remain(rig: Rig) -> None:
    jobs = [rig.finish(rig.submit(SMALL))["job"] for _ in range(len(HARMS) + 3)]
    sound, unmarked, gone, *harmed = jobs
    Path(unmarked, "_SUCCESS").unlink()
    shutil.rmtree(gone)
    for job, harm in zip(harmed, HARMS.values(), strict=True):
        harm(min(Path(job).glob("part-*")))
    for _leader in range(2):
        for job in jobs:
            for words in [f"wait {job} --store store", rig.submission(SMALL, job)]:
                (succeed if job == sound else fail)(words)
        rig.kill("c0")
        rig.add_coordinator()


def test_p32_p183_a_jobs_end_removes_its_own_files_and_no_others(rig: Rig) -> None:
    job = rig.submit(f"{ENDLESS} --checkpoint-every 50")
    rig.until(job, lambda it: it["checkpoint_superstep"] and it["peer_checkpoint_superstep"])
    rig.kill("w3")
    assert list(Path("w3").rglob("*.kept"))
    folders = ["store", "store/jobs", f"store/jobs/{job}", f"store/jobs/{job}/checkpoints", "w0", "w3"]
    own = [write(f"{folder}/notes.txt", "mine") for folder in [*folders, "private", "private/1-1"]]
    for folder in folders:
        Path(folder, "1-7").symlink_to(Path("private").resolve())
    succeed(f"cancel {job} --store store")
    rig.add_worker("w3")
    eventually(lambda: not list(Path().glob("w?/**/*.kept")))
    rig.answer(SMALL)
    assert [name for name in own if not Path(name).exists()] == []


@pytest.mark.parametrize("code, overwrites", [(200, True), (200, False), (412, True), (501, False)])
def test_p78_a_store_without_an_atomic_create_is_rejected(
    bucket: Bucket, code: int, overwrites: bool
) -> None:
    bucket.conflict_code, bucket.conflict_overwrites = code, overwrites
    with Rig("s3://audit/store") as rig:
        assert "s3://audit/store" in reason_for_refusing(rig)


def test_p132_one_wrong_reading_of_the_log_ends_no_coordinator(bucket: Bucket) -> None:
    with Rig("s3://audit/store") as rig:
        job = rig.finish(rig.form(1).submit(f"{SMALL} --checkpoint-every 0"))["job"]
        for place in [0, 3, -1]:
            rig.kill("c0")
            bucket.misread_keys = {sorted(it for it in bucket.objects if "/log/" in it)[place]}
            rig.add_coordinator()
            rig.await_workers(["w0"])
            rig.answer(f"{SMALL} --checkpoint-every 0")
            assert not bucket.misread_keys and rig.is_whole() and rig.until(job)["state"] == "done"


def test_p82_a_harmed_log_is_rejected_until_it_is_restored(rig: Rig) -> None:
    job = rig.finish(rig.submit(SMALL))["job"]
    succeed(f"run {SMALL} --workers 1 --output other-output --store other")
    rig.kill("c0")
    entries = sorted(Path("store/log").iterdir())
    for entry in [entries[0], entries[2], entries[-2]]:
        content = entry.read_bytes()
        foreign = Path("other/log", entry.name)
        for harm in [
            *HARMS.values(),
            *[lambda it, foreign=foreign: shutil.copy(foreign, it)] * foreign.exists(),
        ]:
            files = entry, Path("store/log-copy", entry.name)
            for file in files:
                harm(file)
            assert "log/" in reason_for_refusing(rig)
            for file in files:
                file.write_bytes(content)
    rig.add_coordinator()
    assert rig.finish(job)["state"] == "done"


def test_p117_the_secret_is_private_replaceable_and_checked() -> None:
    with Rig() as rig:
        rig.add_coordinator(umask=0)
        job, secret = rig.form(3).submit(ENDLESS), Path("store/secret")
        rig.until(job, lambda it: it["superstep"] > 10)
        assert secret.stat().st_mode & 0o777 == 0o600
        content = secret.read_bytes()
        rig.kill("c0")
        for harm in ["emptied", "cut", "zeroed"]:
            secret.write_bytes(content)
            HARMS[harm](secret)
            assert "secret" in reason_for_refusing(rig)
        secret.unlink()
        rig.add_coordinator()
        rig.await_workers(["w0", "w1", "w2"])
        rig.client.fetch_token()
        reached = rig.until(job, lambda it: it["state"] == "running")["superstep"]
        assert rig.until(job, lambda it: it["superstep"] > reached + 100)["state"] == "running"
        assert secret.read_bytes() != content


def test_p131_a_copy_of_a_store_is_refused_and_once_adopted_leaves_outputs_alone(rig: Rig) -> None:
    job = rig.submit(f"{ENDLESS} --checkpoint-every 0")
    rig.until(job, lambda it: it["superstep"] > 10)
    shutil.copytree("store", "copy", ignore=shutil.ignore_patterns("log", "log-copy"))
    shutil.copytree("store/log", "copy/log")
    claim = sorted(Path(f".{job}.lockstep").rglob("*"))
    for words in ["coordinator", "worker", "status"]:
        assert "adopt" in fail(f"{words} --store copy")
    succeed("store adopt --store copy")
    with Rig("copy") as copy:
        copy.add("drill", "coordinator")
        assert copy.status(job)["state"] == "paused"
        succeed(f"cancel {job} --store copy")
    assert claim and sorted(Path(f".{job}.lockstep").rglob("*")) == claim
    assert rig.status(job)["state"] == "running"


def test_p180_p184_a_job_writes_only_where_it_was_sent_and_can_be_retried(rig: Rig) -> None:
    blocker = rig.submit(ENDLESS)
    succeed(f"submit {SMALL} --store store --job-id sent --output results/out")
    Path("results").rename("unmounted")
    Path("results").mkdir()
    succeed(f"cancel {blocker} --store store")
    assert rig.until("sent", lambda it: "token" in (it["reason"] or ""))["state"] != "done"
    assert [it for it in Path("results").rglob("*") if it.is_file()] == []
    shutil.rmtree("results")
    Path("unmounted").rename("results")
    rig.finish("sent")
    succeed(f"submit {SMALL} --store store --job-id sent --output results/out")
    fail(f"submit {SMALL} --store store --job-id sent --output results/other")
    assert [it.name for it in Path("results").iterdir()] == ["out"]
    fail(rig.submission(SMALL, blocker))
    succeed(rig.submission(f"{SMALL} --retry", blocker))
    assert rig.finish(blocker)["vertices"] == 500
