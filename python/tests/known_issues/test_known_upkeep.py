"""Open bugs in backing up, restoring and looking after a cluster. Each has a page in journal/bugs."""

import json
import os
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from support import wait_until

import lockstep
from lockstep import Messages, Vertex

Process = subprocess.Popen[bytes]
CHAIN = "generated:chain?length=1000"
SHORT = f"pagerank --input {CHAIN} --iterations 3"
ENDLESS = f"pagerank --input {CHAIN} --iterations 1000000000 --checkpoint-every 200"


class BrokenPromise(Exception):
    """Only this is expected, so that a mistake in setting a case up still fails its test."""


def known(page: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=f"journal/bugs/{page}.md")


def demand(holds: object, evidence: object) -> None:
    if not holds:
        raise BrokenPromise(evidence)


def attempt(line: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(line.split(), capture_output=True, text=True, timeout=120)


def do(line: str) -> str:
    reply = attempt(line)
    assert reply.returncode == 0, reply
    return reply.stdout


def status(job: str = "", store: str = "store") -> Any:
    return json.loads(do(f"lockstep status {job} --json --store {store}"))


def submit(words: str) -> None:
    do(f"lockstep submit {words} --output disk/ranks --job-id ranks --store store")


def stored_superstep() -> int:
    return status("ranks")["checkpoint_superstep"] or 0


def await_next_checkpoint() -> None:
    before = stored_superstep()
    wait_until(lambda: stored_superstep() > before)


class Site(ExitStack):
    """The processes of one test. They write to one log."""

    def start(self, words: str) -> Process:
        line = f"setpriv --pdeathsig KILL lockstep {words}".split()
        with open("processes.log", "a") as log:
            process = self.enter_context(subprocess.Popen(line, stderr=log))
        self.callback(process.kill)
        return process

    def lead(self, store: str = "store", options: str = "") -> Process:
        leader = self.start(f"coordinator --store {store} {options}")
        status(store=store)
        return leader

    def work(self, name: str = "a", store: str = "store", options: str = "") -> Process:
        worker = self.start(f"worker --store {store} --name {name} --machine {name} --threads 1 {options}")
        wait_until(lambda: name in [it["name"] for it in status(store=store)["workers"]])
        return worker

    def restore(self, leader: Process) -> None:
        stop(leader)
        os.rename("store", "lost")
        os.rename("backup", "store")
        self.lead()


def stop(process: Process) -> None:
    process.terminate()
    process.wait()


def resumed_superstep(store: str = "store") -> int:
    """Waits until the job runs again, and returns the superstep at which its last attempt began."""
    wait_until(lambda: (it := status("ranks", store))["attempt"] > 1 and it["state"] == "running")
    lines = Path("processes.log").read_text().splitlines()
    last = [line for line in lines if "event=attempt" in line][-1]
    return int(last.partition(" superstep=")[2].split()[0])


@pytest.fixture
def site(temporary: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Site]:
    monkeypatch.setenv("XDG_STATE_HOME", str(temporary))
    monkeypatch.delenv("LOCKSTEP_LOG", raising=False)
    with Site() as processes:
        yield processes


def keep_on_another_disk(folder: str) -> None:
    os.mkdir("store", 0o700)
    os.mkdir("other-disk", 0o700)
    os.symlink(os.path.abspath("other-disk"), f"store/{folder}")


def test_a_drill_deletes_no_file_of_a_live_job_through_a_linked_folder(site: Site) -> None:
    keep_on_another_disk("jobs")
    site.lead()
    submit(SHORT)
    files = sorted(Path("store/jobs/ranks").iterdir())
    do("cp -a store backup")
    if attempt("lockstep store adopt --store backup").returncode == 0:
        site.lead("backup", "--retention 1s")
        do("lockstep cancel ranks --store backup")
        wait_until(lambda: not Path("backup/jobs/ranks").exists())
    demand(all(file.exists() for file in files), files)


def test_adopting_a_copy_holds_no_live_job_through_a_linked_log(site: Site) -> None:
    keep_on_another_disk("log")
    leader = site.lead()
    submit(SHORT)
    stop(leader)
    do("cp -a store backup")
    attempt("lockstep store adopt --store backup")
    site.lead()
    demand((job := status("ranks"))["state"] == "queued", job["reason"])


@known("backup-of-a-running-cluster-lacks-its-jobs-files")
def test_a_job_resumes_from_a_checkpoint_that_was_backed_up_after_the_log(site: Site) -> None:
    leader, worker = site.lead(), site.work()
    submit(ENDLESS)
    await_next_checkpoint()
    os.mkdir("backup", 0o700)
    shutil.copytree("store/coordinators", "backup/coordinators", ignore=shutil.ignore_patterns(".*"))
    os.mkdir("backup/log")
    for position in range(int(max(os.listdir("store/log"))) + 1):
        shutil.copy2(f"store/log/{position:012}", "backup/log")
    for _ in range(4):
        await_next_checkpoint()
    for process in leader, worker:
        process.kill()
        process.wait()
    do("mv store/identity store/secret store/jobs backup")
    assert any(Path("backup/jobs/ranks/checkpoints").glob("*/*"))
    do("lockstep store adopt --store backup")
    site.lead("backup")
    site.work("b", "backup")
    do("lockstep resume ranks --store backup")
    demand(resumed_superstep("backup") > 0, "the job has started over")


@known("backup-of-a-running-cluster-lacks-its-jobs-files")
def test_a_restore_fails_no_program_that_was_submitted_during_the_backup(site: Site) -> None:
    @lockstep.program()
    def one(v: Vertex[int, int], messages: Messages[int]) -> None:
        v.value = 1
        v.vote_to_halt()

    leader = site.lead()
    os.mkdir("backup", 0o700)
    do("cp -a store/identity store/secret backup")
    with lockstep.connect("store") as cluster:
        cluster.submit(one, CHAIN, output="ones", job_id="ones")
    stop(leader)
    do("cp -a store/coordinators store/log backup")
    site.restore(leader)
    site.work()
    demand((reply := attempt("lockstep wait ones --store store")).returncode == 0, reply.stderr)


def test_a_cluster_with_scratch_finds_its_checkpoints_after_a_restart(site: Site) -> None:
    words = "cluster --store store --workers 2 --threads 1 --scratch scratch"
    # So slow a store gets no checkpoint.
    cluster = site.start(f"{words} --store-bandwidth 1")
    submit(f"{ENDLESS} --workers 2")
    wait_until(lambda: (status("ranks")["peer_checkpoint_superstep"] or 0) >= 400)
    stop(cluster)
    site.start(words)
    demand((superstep := resumed_superstep()) >= 400, superstep)


@pytest.mark.parametrize("is_done", [False, True])
def test_a_job_from_python_outlives_a_backup_by_tar(site: Site, is_done: bool) -> None:
    leader = site.lead()
    with lockstep.connect("store") as cluster:
        job = cluster.submit("wcc", [(1, 2), (3, 4)])
        if is_done:
            site.work()
            job.wait()
        stop(leader)
        do("tar --format=gnu -cf backup.tar -C store .")
        os.mkdir("backup", 0o700)
        do("tar -xf backup.tar -C backup")
        site.restore(leader)
        site.work("b")
        demand((reply := attempt(f"lockstep wait {job.id} --store store")).returncode == 0, reply.stderr)


def finish_after_a_backup(site: Site, words: str = SHORT) -> Process:
    """Returns the leader. The job is queued in the backup."""
    leader = site.lead()
    submit(words)
    stop(leader)
    do("cp -a store backup")
    leader = site.lead()
    site.work()
    do("lockstep wait ranks --store store")
    return leader


def test_an_adopted_copy_does_not_cancel_a_job_that_has_published_its_marker(site: Site) -> None:
    stop(finish_after_a_backup(site))
    os.rename("store", "lost")
    do("lockstep store adopt --store backup")
    site.lead("backup")
    attempt("lockstep cancel ranks --store backup")
    demand(status("ranks", "backup")["state"] != "cancelled", os.listdir("disk/ranks"))


def test_a_restored_store_does_not_cancel_a_finished_job_whose_disk_is_away(site: Site) -> None:
    leader = finish_after_a_backup(site)
    os.rename("disk", "away")
    os.mkdir("disk")
    site.restore(leader)
    attempt("timeout 20 lockstep cancel ranks --store store")
    os.rename("away", "disk")
    demand(attempt("lockstep wait ranks --store store").returncode == 0, status("ranks")["state"])


def test_a_job_that_is_done_by_its_receipt_keeps_what_its_report_has_found(site: Site) -> None:
    Path("seeds.csv").write_text("id\n1\n99999\n")
    leader = finish_after_a_backup(site, f"{SHORT} --tolerance 1e-12 --seeds seeds.csv --missing-seeds skip")
    before = status("ranks")
    site.restore(leader)
    do("lockstep wait ranks --store store")
    after, names = status("ranks"), ("aggregators", "converged", "missing_seeds")
    changes = {name: (before[name], after[name]) for name in names if before[name] != after[name]}
    demand(not changes, changes)


def test_adopt_tells_of_entries_that_the_copy_lacks(site: Site) -> None:
    leader = site.lead()
    submit(SHORT)
    stop(leader)
    do("cp -a store backup")
    for entry in sorted(Path("backup/log").glob("0*"))[1:]:
        entry.unlink()
    reply = attempt("lockstep store adopt --store backup")
    demand("log/000000000001" in reply.stderr, reply)


def test_a_restore_does_not_bring_a_replaced_secret_back(site: Site) -> None:
    stop(site.lead())
    do("cp -a store backup")
    leaked = do("lockstep token --store store")
    os.remove("store/secret")
    leader = site.lead()
    site.work()
    assert do("lockstep token --store store") != leaked
    site.restore(leader)
    wait_until(lambda: status()["workers"])
    demand(do("lockstep token --store store") != leaked, "the workers trust the leaked secret again")


def test_other_files_in_the_logs_folder_make_no_job_expire(site: Site) -> None:
    leader, _ = site.lead(), site.work()
    do(f"lockstep submit {SHORT} --output old --job-id old --store store")
    do("lockstep wait old --store store")
    stop(leader)
    site.lead(options="--retention 20s")
    for number in range(30):
        Path(f"store/log/worker.log.{number}").touch()
    for file in sorted(Path("store/log").iterdir(), reverse=True):
        os.utime(file, (0, 0))
    wait_until(lambda: not status()["jobs"])
    submit(SHORT)
    do("lockstep wait ranks --store store")
    wait_until(lambda: not status()["jobs"])
    age_seconds = time.time() - status("ranks")["ended_unix_seconds"]
    demand(age_seconds > 18, age_seconds)


@known("doctor-passes-a-worker-whose-port-is-closed")
def test_the_doctor_finds_a_worker_that_nobody_can_dial(site: Site) -> None:
    site.lead()
    site.work("m")
    closed = site.enter_context(socket.socket())
    closed.bind(("127.0.0.1", 0))
    # Their order decides which end of a link dials.
    for name in "az":
        worker = site.work(name, options=f"--advertise 127.0.0.1:{closed.getsockname()[1]}")
        reply = attempt("lockstep doctor --store store --exchange-bytes 1KiB")
        demand(reply.returncode != 0, reply.stdout)
        stop(worker)
        wait_until(lambda: len(status()["workers"]) == 1)


@known("a-broken-link-in-the-store-stops-the-retention")
def test_a_job_expires_although_a_user_keeps_a_broken_link_in_the_store(site: Site) -> None:
    site.lead(options="--retention 1s")
    os.makedirs("store/clients", exist_ok=True)
    os.symlink("deleted", "store/clients/latest")
    submit(SHORT)
    do("lockstep cancel ranks --store store")
    log = Path("processes.log")
    wait_until(lambda: not status()["jobs"] or log.read_text().count("cannot look for old jobs' files") > 4)
    demand(not status()["jobs"], log.read_text())
