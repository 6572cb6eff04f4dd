"""Open bugs in backing up, restoring and looking after a cluster. Each has a page in journal/bugs."""

import os
from pathlib import Path

import pytest
from sites import (
    SHORT,
    Site,
    attempt,
    do,
    status,
    stop,
    submit,
)
from sites import site as site
from support import wait_until
from test_store_tools import isolated as isolated
from test_store_tools import migrate_in_place, unpack


class BrokenPromise(Exception):
    """Only this is expected, so that a mistake in setting a case up still fails its test."""


def known(page: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=f"journal/bugs/{page}.md")


def demand(holds: object, evidence: object) -> None:
    if not holds:
        raise BrokenPromise(evidence)


@known("inputs-in-a-store-are-followed-to-the-wrong-place")
def test_a_job_without_a_listing_outlives_a_restore_that_rounds_its_inputs_time(site: Site) -> None:
    leader = site.lead()
    with open("store/links.tsv", "w") as links:
        links.write("1 2\n")
    os.utime("store/links.tsv", (1e9 + 0.5, 1e9 + 0.5))
    submit("wcc --input store/links.tsv")
    stop(leader)
    do("rm -r store/jobs/ranks")
    os.utime("store/links.tsv", (1e9, 1e9))
    site.lead()
    site.work()
    demand((reply := attempt("timeout 20 lockstep wait ranks --store store")).returncode == 0, reply.stderr)


@known("a-backup-from-before-a-move-passes-for-its-store")
def test_a_backup_at_a_former_path_is_refused_where_the_moved_store_is_out_of_sight(site: Site) -> None:
    stop(site.lead("former"))
    os.rename("former", "store")
    do("lockstep store alias --store store")
    do("cp -a store former")
    os.rename("store", "out-of-sight")
    demand(
        attempt("lockstep store migrate --store former").returncode == 1, "the backup passes for the store"
    )


@known("new-machine-accepts-a-replaced-secret")
def test_a_new_machine_does_not_accept_a_replaced_secret(site: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    stop(site.lead())
    do("cp -a store backup")
    leaked = do("lockstep token --store store")
    os.remove("store/secret")
    leader = site.lead()
    monkeypatch.setenv("XDG_STATE_HOME", os.path.abspath("new-machine"))
    site.restore(leader)
    demand(do("lockstep token --store store") != leaked, "the leaked token is valid again")


@known("lost-end-of-the-log-without-beacons")
def test_a_queued_job_does_not_vanish_unnoticed_with_its_entry_its_history_and_the_beacons(
    site: Site,
) -> None:
    leader = site.lead()
    earlier = set(Path("store/log").iterdir())
    submit(SHORT)
    stop(leader)
    for entry in set(Path("store/log").iterdir()) - earlier:
        entry.unlink()
    do("rm -rf store/coordinators store/history")
    successor = site.start("coordinator --store store")
    wait_until(
        lambda: successor.poll() is not None or attempt("lockstep status --store store").returncode == 0
    )
    demand(successor.poll() == 1, "the shorter log is served")


@known("an-upgrade-fails-a-job-whose-input-is-away")
def test_a_job_whose_listing_has_no_names_ignores_an_added_file_that_seems_older(site: Site) -> None:
    leader = site.lead()
    os.mkdir("links")
    Path("links/b.tsv").write_text("1 2\n")
    submit("wcc --input links")
    stop(leader)
    do("rm -r store/jobs/ranks")
    Path("links/a.tsv").write_text("3 4\n")
    # The disk's clock is coarse.
    while os.stat("links/b.tsv").st_ctime_ns <= os.stat("links/a.tsv").st_ctime_ns:
        os.chmod("links/b.tsv", 0o644)
    site.lead()
    site.work()
    demand((reply := attempt("lockstep wait ranks --store store")).returncode == 0, reply.stderr)


@known("a-migration-passes-an-input-with-an-older-time")
def test_a_migration_misses_no_input_whose_disk_has_been_exchanged(isolated: Site) -> None:
    """The other disk's file is older than the job by all of its times."""
    store = unpack("cfb7f4f-defaults", Path(__file__).resolve().parents[1] / "recordings")
    root = Path(store).parent
    (root / "links.tsv").write_text("7\t8\n")
    os.utime(root / "links.tsv", (0, 0))
    migrate_in_place(store)
    isolated.lead(store)
    job = f"--input {root}/links.tsv --output {root}/graph --job-id graph"
    demand(
        attempt(f"lockstep prepare {job} --store {store}").returncode == 1, "the input passes for unchanged"
    )


@known("deleted-parent-folder-pauses-the-job")
@pytest.mark.parametrize("is_restored", [False, True])
def test_a_job_whose_token_is_gone_for_good_ends_without_help(site: Site, is_restored: bool) -> None:
    leader = site.lead()
    submit(SHORT)
    stop(leader)
    do("cp -a store backup" if is_restored else "rm -r disk")
    leader = site.lead()
    if is_restored:
        do("lockstep cancel ranks --store store")
        wait_until(lambda: not os.listdir("disk"))
        site.restore(leader)
    site.work()
    wait_until(
        lambda: (it := status("ranks"))["ended_unix_seconds"] or "make the empty file" in (it["reason"] or "")
    )
    demand((job := status("ranks"))["ended_unix_seconds"], job["reason"])


@known("a-store-that-returns-loses-track-of-its-urls")
def test_a_job_follows_a_store_that_returns_without_an_alias(site: Site) -> None:
    stop(site.lead("first"))
    os.rename("first", "store")
    do("lockstep store alias --store store")
    leader = site.lead()
    do(f"lockstep submit {SHORT} --output store/data/ranks --job-id ranks --store store")
    stop(leader)
    os.rename("store", "first")
    site.lead("first")
    demand((output := status("ranks", "first")["output"]) == os.path.realpath("first/data/ranks"), output)
