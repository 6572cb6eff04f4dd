"""Open bugs in moving, migrating and backing up a store. Each has a page in journal/bugs."""

import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from sites import SHORT, Site, attempt, do, status, stop, submit
from sites import site as site
from support import wait_until
from test_store_tools import happens_within, unpack
from test_store_tools import isolated as isolated

DAY_SECONDS = 24 * 60 * 60


class BrokenPromise(Exception):
    """Only this is expected, so that a mistake in setting a case up still fails its test."""


def known(page: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=f"journal/bugs/{page}.md")


def demand(holds: object, evidence: object) -> None:
    if not holds:
        raise BrokenPromise(evidence)


def back_up(before: str = "") -> None:
    manual = (Path(__file__).resolve().parents[3] / "docs/store.md").read_text()
    lines = manual.partition("## Backing up")[2].partition("```sh")[2].partition("```")[0]
    subprocess.run(["sh", "-c", f"store=store backup=backup\n{before}\n{lines}"], check=True, timeout=120)


@known("later-jobs-are-moved-with-the-store")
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
    demand(output == os.path.realpath("data/ranks/tuesday"), output)


@known("a-backup-from-before-a-move-passes-for-its-store")
def test_a_backup_from_before_a_move_is_refused_at_the_former_path(site: Site) -> None:
    leader = site.lead()
    submit(SHORT)
    stop(leader)
    back_up()
    os.rename("store", "moved")
    do("lockstep store alias --store moved")
    site.lead("moved")
    os.rename("backup", "store")
    site.start("coordinator --store store")
    attempt("lockstep cancel ranks --store store")
    is_lost = happens_within(3, lambda: not list(Path("disk").glob(".lockstep-token-*")))
    demand(not is_lost, "the live job has lost its token")


@known("a-migration-passes-an-input-with-an-older-time")
def test_a_migration_does_not_vouch_for_an_input_that_an_older_file_has_replaced(isolated: Site) -> None:
    store = unpack("cfb7f4f-defaults", Path(__file__).resolve().parents[1] / "recordings")
    root = Path(store).parent
    written = (root / "links.tsv").stat().st_mtime - DAY_SECONDS
    Path("other.tsv").write_text("7\t8\n")
    os.utime("other.tsv", (written, written))
    os.rename("other.tsv", root / "links.tsv")
    do(f"lockstep store migrate --store {store}")
    isolated.lead(store)
    job = f"--input {root}/links.tsv --output {root}/graph --job-id graph"
    reply = attempt(f"lockstep prepare {job} --store {store}")
    demand(reply.returncode == 1, reply.stderr)


@known("the-manuals-backup-is-open-or-does-not-fit")
def test_the_manuals_backup_of_a_store_in_a_private_folder_is_private(site: Site) -> None:
    os.mkdir("private", 0o700)
    os.mkdir("private/store")
    os.chmod("private/store", 0o755)
    os.symlink("private/store", "store")
    stop(site.lead())
    back_up()
    mode = os.stat("backup").st_mode
    demand(mode & 0o007 == 0, oct(mode))


@known("the-manuals-backup-is-open-or-does-not-fit")
def test_the_manuals_backup_sees_the_log_grow_beside_another_file(site: Site) -> None:
    site.lead()
    Path("store/log/coordinator.log").touch()
    job = f"lockstep submit {SHORT} --output ranks --job-id ranks --store store"
    back_up(f'cp() {{ command cp "$@" || return; [ -e grown ] || {{ {job} && ls store/log >grown; }}; }}')
    missed = set(Path("grown").read_text().split()) - set(os.listdir("backup/log"))
    demand(not missed, missed)


@known("the-retention-leaves-seeds-and-targets")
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
            os.utime(file, (time.time() - days * DAY_SECONDS,) * 2)
    site.lead(options="--retention 1s")

    def left() -> list[str]:
        return [name for _, _, names in os.walk("store/clients") for name in names]

    wait_until(lambda: "edges.parquet" not in left())
    demand(happens_within(3, lambda: not left()), left())


@known("a-receipt-names-the-input-of-the-original")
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
    job = "wcc --input backup/links.tsv --output disk/ranks --job-id ranks"
    reply = attempt(f"lockstep submit {job} --store backup")
    demand(reply.returncode == 0, reply.stderr)


@known("held-jobs-of-earlier-releases")
def test_a_repeated_submission_of_a_held_job_gets_an_answer(isolated: Site) -> None:
    store = unpack("8565f6d")
    do(f"lockstep store adopt --store {store}")
    isolated.lead(store)
    reply = attempt(f"timeout 10 lockstep submit {SHORT} --output ranks --job-id queued --store {store}")
    demand("with other options" in reply.stderr, reply.stderr)


@known("held-jobs-of-earlier-releases")
def test_cancelling_a_job_that_a_migration_holds_frees_its_output(isolated: Site) -> None:
    store = unpack("2fdcd74")
    root = Path(store).parent
    for edges in root.glob("*.tsv"):
        edges.unlink()
    do(f"lockstep store migrate --store {store}")
    isolated.lead(store)
    assert "held" in status("committed", store)["reason"]
    if attempt(f"lockstep cancel committed --store {store}").returncode == 0:
        is_empty = happens_within(8, lambda: not list(root.glob("committed/*")))
        demand(is_empty, list(root.glob("committed/*")))
