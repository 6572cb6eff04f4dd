"""Checking an output whose files a restore has given other times."""

import os
import shutil
from pathlib import Path

import pytest
from sites import Site, attempt, do
from sites import site as site
from test_store_mounts import shut_down

import lockstep


@pytest.mark.parametrize("option", ["--format=posix", "--mtime=2020-01-01"])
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
    assert reply.returncode == 1, "Monday's answer passes for Tuesday's"
    assert "replaced or changed" in reply.stderr


def test_a_result_reads_an_output_that_has_been_copied_back(site: Site) -> None:
    site.lead()
    site.work()
    do("lockstep submit wcc --input generated:chain?length=9 --output out --job-id nine --store store")
    do("lockstep wait nine --store store")
    do("cp -r out backup")
    shutil.rmtree("out")
    os.rename("backup", "out")
    with lockstep.connect("store") as cluster:
        assert cluster.job("nine").wait().to_arrow().num_rows == 9
