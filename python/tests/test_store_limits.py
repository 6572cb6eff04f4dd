"""What no store can tell, and what the manual says to do about it."""

import json
import os
import shutil
from pathlib import Path

import pytest
from sites import SHORT, Site, attempt, do, status, stop, submit
from sites import site as site
from test_store_moves import with_own_mounts
from test_store_tools import isolated as isolated
from test_store_tools import migrate_in_place, unpack


def test_a_backup_at_a_former_path_passes_where_the_moved_store_is_out_of_sight(site: Site) -> None:
    stop(site.lead("former"))
    os.rename("former", "store")
    do("lockstep store alias --store store")
    do("cp -a store former")
    do("cp -a store drill")
    os.rename("store", "out-of-sight")
    do("lockstep store migrate --store former")
    # At a new path, the same backup is refused until it is adopted.
    assert "store adopt" in attempt("lockstep store migrate --store drill").stderr
    do("lockstep store adopt --store drill")
    site.lead("drill")


def test_a_secret_that_a_restore_brings_back_to_a_new_machine_must_be_replaced_again(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    stop(site.lead())
    do("cp -a store backup")
    leaked = do("lockstep token --store store")
    os.remove("store/secret")
    stop(site.lead())
    monkeypatch.setenv("XDG_STATE_HOME", os.path.abspath("new-machine"))
    shutil.rmtree("store")
    os.rename("backup", "store")
    stop(site.lead())
    assert do("lockstep token --store store") == leaked
    os.remove("store/secret")
    site.lead()
    assert do("lockstep token --store store") != leaked


def test_a_log_that_loses_its_end_and_all_traces_of_it_is_served_as_the_shorter_log(site: Site) -> None:
    leader = site.lead()
    earlier = set(Path("store").glob("log*/0*"))
    submit(SHORT)
    stop(leader)
    do("lockstep store backup backup --store store")
    for entry in set(Path("store").glob("log*/0*")) - earlier:
        entry.unlink()
    do("rm -rf store/coordinators store/history")
    leader = site.lead()
    assert not status()["jobs"]
    site.restore(leader)
    assert status("ranks")["state"] == "queued"


def test_an_input_whose_disk_was_exchanged_before_a_migration_is_read_under_a_new_id(isolated: Site) -> None:
    """The other disk's file is older than the job by all of its times."""
    store = unpack("cfb7f4f-defaults", Path(__file__).resolve().parent / "recordings")
    root = Path(store).parent
    (root / "links.tsv").write_text("7\t8\n")
    os.utime(root / "links.tsv", (0, 0))
    migrate_in_place(store)
    isolated.lead(store)
    prepare = f"lockstep prepare --input {root}/links.tsv --store {store}"
    repeated = attempt(f"{prepare} --output {root}/graph --job-id graph")
    assert repeated.returncode == 1 and "no record of the job's files" in repeated.stderr, repeated.stderr
    for job in status(store=store)["jobs"]:
        if not job["ended_unix_seconds"]:
            do(f"lockstep cancel {job['job']} --store {store}")
    isolated.work(store=store)
    do(f"{prepare} --output {root}/again --job-id again --workers 1")
    assert status("again", store)["edges"] == 1


def test_a_backup_cancels_a_job_that_an_early_release_has_finished_and_leaves_its_output(
    isolated: Site,
) -> None:
    store = unpack("2fdcd74")
    root = Path(store).parent
    # This is all that the end of a job of that release leaves outside the store.
    shutil.copytree(root / "done", root / "running")
    shutil.rmtree(root / ".running.lockstep")
    do(f"lockstep store adopt --store {store}")
    isolated.lead(store)
    do(f"lockstep cancel running --store {store}")
    assert status("running", store)["state"] == "cancelled"
    do(f"diff -r {root}/done {root}/running")


@pytest.mark.parametrize("has_old_copy", [False, True])
def test_a_job_waits_for_the_unlisted_disk_of_its_input_unless_an_old_copy_lies_under_it(
    site: Site, has_old_copy: bool
) -> None:
    os.mkdir("point")
    if has_old_copy:
        Path("point/edges.tsv").write_text("1 2\n")
    reply = with_own_mounts(
        """
        set -e
        mount -t tmpfs none point
        printf '1 2\\n2 3\\n' >point/edges.tsv
        setpriv --pdeathsig KILL lockstep coordinator --store store &
        lockstep submit wcc --input point/edges.tsv --output out --job-id job --store store >&2
        umount -l point
        setpriv --pdeathsig KILL lockstep worker --store store --threads 1 &
        until grep -qs point/edges.tsv reason; do
            lockstep status job --json --store store >status.json
            grep -o '"reason": *"[^"]*"' status.json >reason || :
        done
        """
    )
    assert reply.returncode == 0, reply.stderr
    job = json.loads(Path("status.json").read_text())
    assert (job["state"] == "failed") == ("changed" in job["reason"]) == has_old_copy, job["reason"]
