"""Moving a store away and back, and what that does to its jobs and backups."""

import json
import os
import shutil
from pathlib import Path

from sites import ENDLESS, SHORT, Site, attempt, do, resume_held_job, resumed_superstep, status, stop, submit
from sites import site as site
from support import wait_until


def move(store: str, to: str) -> None:
    os.rename(store, to)
    do(f"lockstep store alias --store {to}")


def found_and_move(site: Site) -> None:
    stop(site.lead("first"))
    move("first", "store")


def write_links(folder: str) -> None:
    os.mkdir(folder)
    Path(folder, "links.tsv").write_text("1 2\n")


def test_a_backup_is_refused_at_the_path_from_which_its_store_has_returned(site: Site) -> None:
    found_and_move(site)
    do("cp -a store backup")
    move("store", "first")
    os.rename("backup", "store")
    coordinator = site.start("coordinator --store store")
    wait_until(lambda: coordinator.poll() or Path("processes.log").read_text().count("leading in term") > 1)
    assert coordinator.poll(), "the backup passes for the store"


def test_a_later_job_keeps_its_output_after_the_store_has_left_a_path_twice(site: Site) -> None:
    found_and_move(site)
    os.rename("store", "first")
    stop(site.lead("first"))
    move("first", "store")
    write_links("store/data")
    leader = site.lead()
    do(f"lockstep submit {SHORT} --output first/data/ranks --job-id ranks --store store")
    stop(leader)
    site.lead()
    output = status("ranks")["output"]
    assert output == os.path.realpath("first/data/ranks"), output


def test_a_coordinator_at_a_retired_path_leaves_the_jobs_at_the_listed_one(site: Site) -> None:
    """The retired path may be another machine's mount, where the listed one is out of sight."""
    found_and_move(site)
    leader = site.lead()
    do(f"lockstep submit {SHORT} --output store/data/ranks --job-id ranks --store store")
    stop(leader)
    os.rename("store", "first")
    leader = site.lead("first")
    assert status("ranks", "first")["output"] == os.path.realpath("store/data/ranks")
    stop(leader)
    do("lockstep store alias --store first")
    site.lead("first")
    assert status("ranks", "first")["output"] == os.path.realpath("store/data/ranks")


def test_a_client_with_a_link_uses_a_store_that_the_last_release_has_moved(site: Site) -> None:
    stop(site.lead())
    # That release retired no URL.
    identity, urls = Path("store/identity"), [os.path.realpath(it) for it in ("first", "store")]
    identity.write_text(json.dumps(json.loads(identity.read_text()) | {"format": 3, "urls": urls}))
    os.symlink("store", "current")
    site.lead()
    do(f"lockstep submit {SHORT} --output store/data/ranks --job-id ranks --store current")
    output = status("ranks")["output"]
    assert output == os.path.realpath("store/data/ranks"), output


def test_a_copy_does_not_resume_a_job_that_its_moved_original_is_running(site: Site) -> None:
    leader = site.lead("first")
    do(f"lockstep submit {ENDLESS} --output disk/ranks --job-id ranks --store first")
    worker = site.work(store="first")
    wait_until(lambda: status("ranks", "first")["checkpoint_superstep"])
    stop(leader)
    worker.kill()
    worker.wait()
    move("first", "store")
    do("cp -a store copy")
    site.lead()
    site.work()
    resumed_superstep()
    do("lockstep store adopt --store copy")
    site.lead("copy")
    reply = attempt("lockstep resume ranks --store copy")
    assert reply.returncode == 1, reply.stderr


def test_an_input_that_is_named_through_the_stores_link_is_held_after_a_restore(site: Site) -> None:
    os.mkdir("first", 0o700)
    os.symlink("first", "store")
    leader = site.lead()
    write_links("store/data")
    os.utime("store/data/links.tsv", (1e9 + 0.5, 1e9 + 0.5))
    submit("wcc --input store/data/links.tsv")
    stop(leader)
    os.rename("first", "second")
    # An archive keeps only whole seconds.
    os.utime("second/data/links.tsv", (1e9, 1e9))
    do("ln -sfn second store")
    do("lockstep store alias --store store")
    site.lead()
    site.work()
    resume_held_job()
    reply = attempt("lockstep wait ranks --store store")
    assert reply.returncode == 0, reply.stderr


def test_a_store_that_has_returned_is_told_from_its_backup_by_old_and_new_notes(site: Site) -> None:
    stop(site.lead())
    move("store", "second")
    stop(site.lead("second"))
    do("cp -a second backup")
    do(f"cp -a {os.environ['XDG_STATE_HOME']}/lockstep/moves earlier-notes")
    move("second", "store")
    os.rename("backup", "second")
    reply = attempt("lockstep status --store second")
    assert reply.returncode == 1 and "store adopt" in reply.stderr, reply
    # Another user's note still leads to the backup.
    shutil.copytree("earlier-notes", f"{os.environ['XDG_STATE_HOME']}/lockstep/moves", dirs_exist_ok=True)
    site.lead()
