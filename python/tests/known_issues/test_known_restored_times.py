"""An open bug in checking an output after a restore. It has a page in journal/bugs."""

import os
import shutil
from pathlib import Path

import pytest
from sites import Site, attempt, do
from sites import site as site
from test_store_mounts import shut_down


class BrokenPromise(Exception):
    """Only this is expected, so that a mistake in setting a case up still fails its test."""


PAGE = "journal/bugs/a-restore-makes-two-outputs-look-alike.md"
KNOWN = pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=PAGE)


@pytest.mark.parametrize("option", ["--format=posix", pytest.param("--mtime=2020-01-01", marks=KNOWN)])
def test_another_jobs_output_is_noticed_after_a_restore(site: Site, option: str) -> None:
    leader = site.lead()
    site.work()
    for job, edge in [("monday", "1 3\n"), ("tuesday", "2 3\n")]:
        Path(f"{job}.tsv").write_text(edge)
        words = f"--input {job}.tsv --output store/data/{job} --output-format tsv --job-id {job}"
        do(f"lockstep submit wcc {words} --store store")
        do(f"lockstep wait {job} --store store")
    shut_down(leader, "store")
    do(f"tar -cf backup.tar {option} store/data")
    shutil.rmtree("store/data")
    do("tar -xf backup.tar")
    site.lead()
    do("lockstep wait tuesday --store store")
    shutil.rmtree("store/data/tuesday")
    os.rename("store/data/monday", "store/data/tuesday")
    reply = attempt("lockstep wait tuesday --store store")
    if reply.returncode == 0:
        raise BrokenPromise("Monday's answer passes for Tuesday's")
    assert "replaced or changed" in reply.stderr
