"""Open bugs in which a tool passes what is not sound. Each has a page in journal/bugs."""

import os
from pathlib import Path

import pytest
from sites import Site, attempt, do
from sites import site as site
from test_store_tools import isolated as isolated
from test_store_tools import needs_root, unpack


def known(page: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=f"journal/bugs/{page}.md")


@needs_root
@known("roots-doctor-passes-a-store-that-all-can-write")
def test_roots_doctor_finds_a_store_that_every_user_can_write_to(site: Site) -> None:
    site.lead()
    site.work()
    os.chmod("store", 0o777)
    reply = attempt("lockstep doctor --store store --exchange-bytes 1KiB")
    if "every user" not in reply.stdout:
        pytest.fail(reply.stdout)


@known("migration-vouches-for-a-changed-output")
def test_a_migration_does_not_vouch_for_a_part_that_was_cut_after_its_jobs_end(isolated: Site) -> None:
    store = unpack("cfb7f4f")
    os.truncate(min(Path(store).with_name("done").glob("part-*")), 4)
    do(f"lockstep store migrate --store {store}")
    isolated.lead(store)
    if attempt(f"lockstep wait done --store {store}").returncode == 0:
        pytest.fail("the output passes for whole")
