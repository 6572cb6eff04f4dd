"""Backing up, restoring and restarting a cluster."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy
import pytest
from sites import (
    CHAIN,
    ENDLESS,
    SHORT,
    Process,
    Site,
    attempt,
    await_hold,
    await_next_checkpoint,
    back_up,
    do,
    resume_held_job,
    resumed_superstep,
    status,
    stop,
    submit,
)
from sites import site as site
from support import wait_until

import lockstep
from lockstep import Messages, Vertex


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
    assert all(file.exists() for file in files), files


def test_adopting_a_copy_holds_no_live_job_through_a_linked_log(site: Site) -> None:
    keep_on_another_disk("log")
    leader = site.lead()
    submit(SHORT)
    stop(leader)
    do("cp -a store backup")
    attempt("lockstep store adopt --store backup")
    site.lead()
    job = status("ranks")
    assert job["state"] == "queued", job["reason"]


def test_a_backup_of_a_running_cluster_has_its_checkpoints_and_programs(site: Site) -> None:
    @lockstep.program()
    def one(v: Vertex[int, int], messages: Messages[int]) -> None:
        v.value = 1
        v.vote_to_halt()

    leader, worker = site.lead(), site.work()
    submit(ENDLESS)
    with lockstep.connect("store") as cluster:
        cluster.submit(one, [(1, 2)], output="ones", job_id="ones")
    await_next_checkpoint()
    backup = site.enter_context(
        subprocess.Popen(["lockstep", "store", "backup", "backup", "--store", "store"])
    )
    site.callback(backup.kill)
    for _ in range(4):
        await_next_checkpoint()
    stop(leader)
    assert backup.wait(timeout=120) == 0
    worker.kill()
    site.restore(leader)
    site.work("b")
    assert resumed_superstep() > 0
    do("lockstep cancel ranks --store store")
    do("lockstep wait ones --store store")


def test_a_restored_store_without_its_identity_says_so(site: Site) -> None:
    stop(site.lead())
    os.remove("store/identity")
    assert "has lost its identity" in attempt("lockstep coordinator --store store").stderr


def test_a_drill_runs_pythons_job_on_the_copys_own_files(site: Site) -> None:
    leader = site.lead()
    with lockstep.connect("store") as cluster:
        job = cluster.submit("wcc", [(1, 2), (3, 4)])
    stop(leader)
    do("cp -r store backup")
    before = sorted(Path("store").rglob("*"))
    do("lockstep store adopt --store backup")
    site.lead("backup")
    site.work(store="backup")
    do(f"lockstep resume {job.id} --store backup")
    with lockstep.connect("backup") as drill:
        assert drill.job(job.id).wait().to_dict() == {1: 1, 2: 1, 3: 3, 4: 3}
    assert sorted(Path("store").rglob("*")) == before


def test_a_running_job_reads_its_table_again_after_its_store_has_moved(site: Site) -> None:
    leader, worker = site.lead(), site.work()
    with lockstep.connect("store") as cluster:
        cluster.submit("pagerank", [(1, 2)], iterations=10**9, checkpoint_every=0, job_id="ranks")
    wait_until(lambda: status("ranks")["state"] == "running")
    stop(leader)
    worker.kill()
    worker.wait()
    os.rename("store", "moved")
    shutil.rmtree("moved/jobs/ranks/graph", ignore_errors=True)
    do("lockstep store alias --store moved")
    site.lead("moved")
    site.work("b", "moved")
    assert resumed_superstep("moved") == 0


@pytest.mark.parametrize("is_done", [False, True])
def test_a_restore_does_not_vouch_for_a_file_whose_content_has_changed(site: Site, is_done: bool) -> None:
    leader = site.lead()
    Path("store/links.tsv").write_text("1 2\n")
    do("lockstep submit wcc --input store/links.tsv --output store/labels --job-id labels --store store")
    if is_done:
        site.work()
        do("lockstep wait labels --store store")
    stop(leader)
    do("cp -a store backup")
    file = Path("backup/labels/part-00000.parquet" if is_done else "backup/links.tsv")
    seconds = int(file.stat().st_mtime)
    file.write_bytes(b"3" + file.read_bytes()[1:])
    os.utime(file, (seconds, seconds))
    site.restore(leader)
    site.work("b")
    if is_done:
        reply = attempt("lockstep wait labels --store store")
        assert reply.returncode == 1 and "changed" in reply.stderr, reply
    else:
        assert "held because its input lies in the store, and has changed" in status("labels")["reason"]


def test_a_cluster_with_scratch_finds_its_checkpoints_after_a_restart(site: Site) -> None:
    words = "cluster --store store --workers 2 --threads 1 --scratch scratch"
    # So slow a store gets no checkpoint.
    cluster = site.start(f"{words} --store-bandwidth 1")
    submit(f"{ENDLESS} --workers 2")
    wait_until(lambda: (status("ranks")["peer_checkpoint_superstep"] or 0) >= 400)
    stop(cluster)
    site.start(words)
    superstep = resumed_superstep()
    assert superstep >= 400, superstep


def test_a_run_with_scratch_keeps_its_checkpoints_until_its_job_has_ended(site: Site) -> None:
    words = f"run {ENDLESS} --output ranks --job-id ranks --store store --workers 2 --scratch scratch"
    run = site.start(f"{words} --threads 1 --store-bandwidth 1")
    wait_until(lambda: any(Path("scratch").glob("lockstep-state-*")))
    wait_until(lambda: (status("ranks")["peer_checkpoint_superstep"] or 0) >= 400)
    stop(run)
    assert attempt(f"lockstep {words} --threads 1 --damping 0.5 --store-bandwidth 1").returncode == 1
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LOCKSTEP_LOG", "info")
        run = site.start(f"{words} --threads 1")
    wait_until(lambda: "event=attempt" in Path("processes.log").read_text())
    assert resumed_superstep() >= 400
    run.send_signal(signal.SIGINT)
    run.wait()
    assert not os.listdir("scratch")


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
        reply = attempt(f"lockstep wait {job.id} --store store")
        assert reply.returncode == 0, reply.stderr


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
    assert status("ranks", "backup")["state"] != "cancelled", os.listdir("disk/ranks")


def test_a_job_that_is_resumed_and_cancelled_in_a_copy_goes_on_in_the_stopped_original(site: Site) -> None:
    leader = site.lead()
    submit(SHORT)
    stop(leader)
    do("cp -a store backup")
    do("lockstep store adopt --store backup")
    os.rename("store", "out-of-sight")
    site.lead("backup")
    do("lockstep resume ranks --store backup")
    do("lockstep cancel ranks --store backup")
    os.rename("out-of-sight", "store")
    site.lead()
    site.work()
    do("lockstep wait ranks --store store")


def test_a_restored_store_does_not_cancel_a_finished_job_whose_disk_is_away(site: Site) -> None:
    leader = finish_after_a_backup(site)
    os.rename("disk", "away")
    os.mkdir("disk")
    site.restore(leader)
    attempt("timeout 20 lockstep cancel ranks --store store")
    os.rename("away", "disk")
    assert attempt("lockstep wait ranks --store store").returncode == 0, status("ranks")["state"]


def test_a_job_that_is_done_by_its_receipt_keeps_what_its_report_has_found(site: Site) -> None:
    Path("seeds.csv").write_text("id\n1\n99999\n")
    leader = finish_after_a_backup(site, f"{SHORT} --tolerance 1e-12 --seeds seeds.csv --missing-seeds skip")
    before = status("ranks")
    site.restore(leader)
    do("lockstep wait ranks --store store")
    after, names = status("ranks"), ("aggregators", "converged", "missing_seeds")
    changes = {name: (before[name], after[name]) for name in names if before[name] != after[name]}
    assert not changes, changes


def test_a_job_that_is_done_by_its_receipt_keeps_a_large_aggregator(site: Site) -> None:
    counts = lockstep.Sum(lockstep.Array[float, 1000])

    @lockstep.program()
    def count(v: Vertex[int, int], messages: Messages[int]) -> None:
        v.aggregate(counts, numpy.ones(1000))
        v.vote_to_halt()

    count.compile("count.so")
    leader = finish_after_a_backup(site, f"count.so --input {CHAIN}")
    site.restore(leader)
    do("lockstep wait ranks --store store")
    assert status("ranks")["aggregators"] == {"counts": [1000] * 1000}


def test_adopt_tells_of_entries_that_the_copy_lacks(site: Site) -> None:
    leader = site.lead()
    submit(SHORT)
    stop(leader)
    do("cp -a store backup")
    for entry in Path("backup").glob("log*/0*[1-9]"):
        entry.unlink()
    reply = attempt("lockstep store adopt --store backup")
    assert "log/000000000001" in reply.stderr, reply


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
    assert do("lockstep token --store store") != leaked, "the workers trust the leaked secret again"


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
    assert age_seconds > 18, age_seconds


def test_a_backup_of_a_store_in_a_private_folder_is_private(site: Site) -> None:
    os.mkdir("private", 0o700)
    os.mkdir("private/store")
    os.chmod("private/store", 0o755)
    os.symlink("private/store", "store")
    stop(site.lead())
    back_up()
    mode = os.stat("backup").st_mode
    assert mode & 0o007 == 0, oct(mode)


def test_a_backup_passes_over_a_broken_link_and_follows_a_sound_one(site: Site) -> None:
    keep_on_another_disk("log")
    stop(site.lead())
    os.symlink("nowhere", "store/latest")
    back_up()
    assert not os.path.islink("backup/log")
    assert sorted(os.listdir("backup/log")) == sorted(os.listdir("store/log"))


def test_the_retention_removes_all_tables_of_a_killed_client(site: Site) -> None:
    leader = site.lead()
    site.work()
    tables = "seeds=pyarrow.table({'id': [1]}), targets=pyarrow.table({'id': [2]})"
    call = f"lockstep.connect('store').submit('sssp', [(1, 2)], {tables}, output='paths', job_id='paths')"
    subprocess.run(
        [sys.executable, "-c", f"import lockstep, os, pyarrow; job = {call}; os._exit(0)"], check=True
    )
    do("lockstep wait paths --store store")
    stop(leader)
    for pattern, days in ("log/*", 3), ("clients/*/*", 2):
        for file in Path("store").glob(pattern):
            os.utime(file, (time.time() - days * 24 * 3600,) * 2)
    site.lead(options="--retention 1s")

    def left() -> list[str]:
        return [name for _, _, names in os.walk("store/clients") for name in names]

    wait_until(lambda: not left())


def test_a_job_that_is_done_by_its_receipt_in_a_copy_can_be_submitted_again(site: Site) -> None:
    leader = site.lead()
    Path("store/links.tsv").write_text("1 2\n")
    submit("wcc --input store/links.tsv")
    back_up()
    site.work()
    do("lockstep wait ranks --store store")
    stop(leader)
    do("lockstep store adopt --store backup")
    site.lead("backup")
    do("lockstep resume ranks --store backup")
    do("lockstep wait ranks --store backup")
    job = "wcc --input store/links.tsv --output disk/ranks --job-id ranks"
    reply = attempt(f"lockstep submit {job} --store backup")
    assert reply.returncode == 0, reply.stderr


def test_a_backup_has_no_secret_for_a_restore_to_bring_back(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    leader = site.lead()
    site.work()
    leaked = do("lockstep token --store store")
    back_up()
    assert not Path("backup/secret").exists()
    monkeypatch.setenv("XDG_STATE_HOME", os.path.abspath("new-machine"))
    site.restore(leader)
    wait_until(lambda: status()["workers"])
    assert do("lockstep token --store store") != leaked


def test_a_copy_of_the_store_gives_no_token(site: Site) -> None:
    stop(site.lead())
    do("cp -a store backup")
    reply = attempt("lockstep token --store backup")
    assert not reply.stdout and "store adopt" in reply.stderr, reply


def test_a_job_that_is_cancelled_in_a_backup_at_its_stores_path_goes_on_in_the_original(site: Site) -> None:
    leader = site.lead()
    submit(SHORT)
    back_up()
    stop(leader)
    os.rename("store", "out-of-sight")
    os.rename("backup", "store")
    leader = site.lead()
    do("lockstep cancel ranks --store store")
    stop(leader)
    shutil.rmtree("store")
    os.rename("out-of-sight", "store")
    site.lead()
    site.work()
    do("lockstep wait ranks --store store")


def test_jobs_keep_their_ages_in_a_backup_whose_files_lose_their_times(site: Site) -> None:
    leader = site.lead()
    do(f"lockstep submit {SHORT} --output old --job-id old --store store")
    do("lockstep cancel old --store store")
    submit(SHORT)
    stop(leader)
    for file in Path("store").glob("log*/0*"):
        os.utime(file, (time.time() - 40 * 24 * 3600,) * 2)
    do("lockstep store backup dated --store store")
    do("cp -r dated backup")
    site.restore(leader)
    wait_until(lambda: [job["job"] for job in status()["jobs"]] == ["ranks"])
    wait_until(lambda: status("ranks")["seconds"]["total"] > 39 * 24 * 3600)


def test_a_client_waits_through_a_restore(site: Site) -> None:
    leader = site.lead()
    submit(SHORT)
    back_up()
    stop(leader)
    # A restore has written all but these when it is about to end.
    seals = ["identity", "log/000000000000", "log-copy/000000000000"]
    for number, seal in enumerate(seals):
        os.rename(f"store/{seal}", str(number))
    waiter = site.start("wait ranks --store store")
    with pytest.raises(subprocess.TimeoutExpired):
        waiter.wait(timeout=8)
    for number, seal in enumerate(seals):
        os.rename(str(number), f"store/{seal}")
    site.lead()
    site.work()
    assert waiter.wait(timeout=120) == 0


def test_a_restore_holds_a_job_whose_input_is_too_large_to_have_been_hashed(site: Site) -> None:
    leader = site.lead()
    os.mkdir("store/edges")
    for number in range(8300):
        Path(f"store/edges/{number}.tsv").write_text(f"{number} 0\n")
    submit("wcc --input store/edges")
    stop(leader)
    do("cp -a store backup")
    site.restore(leader)
    resume_held_job()
    site.work()
    do("lockstep wait ranks --store store")


@pytest.mark.parametrize("edges", ["store/clients/earlier", "list:files.txt"])
def test_a_restore_holds_a_job_that_names_a_result_in_the_store_by_its_path(site: Site, edges: str) -> None:
    leader = site.lead()
    os.makedirs("store/clients/earlier")
    Path("store/clients/earlier/edges.tsv").write_text("1 2\n")
    Path("files.txt").write_text(os.path.abspath("store/clients/earlier/edges.tsv"))
    submit(f"wcc --input {edges}")
    back_up()
    os.utime("backup/clients/earlier/edges.tsv", (0, 0))
    site.restore(leader)
    await_hold()


@pytest.mark.parametrize("verb", ["resume", "cancel"])
def test_a_finished_job_that_a_restore_holds_for_its_input_is_found_done(site: Site, verb: str) -> None:
    leader = site.lead()
    Path("store/edges.tsv").write_text("1 2\n")
    submit("wcc --input store/edges.tsv")
    back_up()
    site.work()
    do("lockstep wait ranks --store store")
    os.utime("backup/edges.tsv", (0, 0))
    site.restore(leader)
    await_hold()
    attempt(f"lockstep {verb} ranks --store store")
    do("lockstep wait ranks --store store")
