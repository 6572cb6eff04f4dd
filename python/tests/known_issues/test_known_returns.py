"""Open bugs in moving a store away and back. Each has a page in journal/bugs."""

import json
import os
import shutil
from pathlib import Path

from sites import ENDLESS, SHORT, Site, attempt, do, resumed_superstep, status, stop, submit
from sites import site as site
from support import wait_until
from test_known_upkeep import demand, known

RETURNS = known("a-store-that-returns-loses-track-of-its-urls")
LEFT_BEHIND = known("a-move-leaves-claims-and-some-files-behind")


def move(old: str, new: str) -> None:
    os.rename(old, new)
    do(f"lockstep store alias --store {new}")


def found_and_move(site: Site) -> None:
    stop(site.lead("first"))
    move("first", "store")


def write_links(folder: str) -> None:
    os.mkdir(folder)
    Path(folder, "links.tsv").write_text("1 2\n")


@RETURNS
def test_a_backup_is_refused_at_the_path_from_which_its_store_has_returned(site: Site) -> None:
    found_and_move(site)
    do("cp -a store backup")
    move("store", "first")
    os.rename("backup", "store")
    coordinator = site.start("coordinator --store store")
    wait_until(lambda: coordinator.poll() or Path("processes.log").read_text().count("leading in term") > 1)
    demand(coordinator.poll(), "the backup passes for the store")


@RETURNS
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
    demand((output := status("ranks")["output"]) == os.path.realpath("first/data/ranks"), output)


@RETURNS
def test_a_job_follows_a_store_that_returns_without_an_alias(site: Site) -> None:
    found_and_move(site)
    leader = site.lead()
    do(f"lockstep submit {SHORT} --output store/data/ranks --job-id ranks --store store")
    stop(leader)
    os.rename("store", "first")
    site.lead("first")
    demand((output := status("ranks", "first")["output"]) == os.path.realpath("first/data/ranks"), output)


@known("a-client-translates-to-a-url-that-the-store-has-left")
def test_a_client_with_a_link_uses_a_store_that_the_last_release_has_moved(site: Site) -> None:
    stop(site.lead())
    # That release retired no URL.
    identity, urls = Path("store/identity"), [os.path.realpath(it) for it in ("first", "store")]
    identity.write_text(json.dumps(json.loads(identity.read_text()) | {"urls": urls}))
    os.symlink("store", "current")
    site.lead()
    do(f"lockstep submit {SHORT} --output store/data/ranks --job-id ranks --store current")
    demand((output := status("ranks")["output"]) == os.path.realpath("store/data/ranks"), output)


@LEFT_BEHIND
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
    demand((reply := attempt("lockstep resume ranks --store copy")).returncode == 1, reply.stderr)


@LEFT_BEHIND
def test_an_output_that_has_no_claim_yet_moves_with_its_store(site: Site) -> None:
    leader = site.lead("first")
    do(f"lockstep submit {SHORT} --output first/ranks --job-id ranks --store first")
    stop(leader)
    # A leader that stops just after the submission has made no claim.
    shutil.rmtree("first/.ranks.lockstep", ignore_errors=True)
    move("first", "store")
    site.lead()
    demand((output := status("ranks")["output"]) == os.path.realpath("store/ranks"), output)


@LEFT_BEHIND
def test_an_input_that_is_named_through_the_stores_link_moves_with_it(site: Site) -> None:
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
    demand((reply := attempt("lockstep wait ranks --store store")).returncode == 0, reply.stderr)
