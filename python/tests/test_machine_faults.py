"""A cluster whose machine cannot read a file of the store, or has stopped reading a log."""

import os
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from sites import CHAIN, SHORT, Site, attempt, do, status, stop, submit
from sites import site as site
from support import wait_until

import lockstep
from lockstep import Messages, Vertex

needs_strace = pytest.mark.skipif(not shutil.which("strace"), reason="strace plays the faulty disk")


def on_a_bad_sector(file: Path) -> str:
    """Returns the words that go before a command whose reads of this file must fail."""
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", "bad_sector.so", Path(__file__).with_name("bad_sector.c")],
        check=True,
    )
    return f"env LD_PRELOAD={os.path.abspath('bad_sector.so')} BAD_FILE={file.resolve()}"


def test_a_listing_on_a_bad_sector_is_replaced_by_its_copy(site: Site) -> None:
    faulty = on_a_bad_sector(Path("bad"))
    site.start("coordinator --store store --failure-timeout 2s", faulty)
    submit(SHORT)
    (listing,) = (it for it in Path("store/jobs").rglob("input-*") if "-copy" not in it.name)
    os.link(listing, "bad")
    site.start("worker --store store --threads 1", faulty)
    do("lockstep wait ranks --store store")
    assert status("ranks")["attempt"] > 1


def submit_code_on_a_bad_sector() -> str:
    """Returns the words that go before a command whose reads of the code must fail."""

    @lockstep.program()
    def halt(v: Vertex[int, int], messages: Messages[int]) -> None:
        v.vote_to_halt()

    halt.compile("halt.so")
    submit(f"halt.so --input {CHAIN}")
    (code,) = Path("store/jobs").rglob("code/*")
    fault = f"-P {code.resolve()} -e trace=pread64 -e inject=pread64:error=EIO"
    return f"strace -f --seccomp-bpf -o /dev/null {fault} setpriv --pdeathsig KILL"


@needs_strace
def test_a_job_whose_code_nobody_can_read_fails(site: Site) -> None:
    leader = site.lead()
    faulty = submit_code_on_a_bad_sector()
    stop(leader)
    site.start("coordinator --store store --failure-timeout 1s", faulty)
    site.start("worker --store store --threads 1", faulty)
    assert "cannot fetch the program's code" in attempt("lockstep wait ranks --store store").stderr
    assert status("ranks")["state"] == "failed"


@needs_strace
def test_a_worker_that_alone_cannot_read_a_jobs_code_is_replaced(site: Site) -> None:
    site.lead(options="--failure-timeout 1s")
    site.start("worker --store store --threads 1", submit_code_on_a_bad_sector())
    wait_until(lambda: "code, which is in the store" in (status("ranks")["reason"] or ""))
    site.work()
    do("lockstep wait ranks --store store")


def test_a_leader_whose_log_nobody_reads_runs_its_jobs(site: Site) -> None:
    reader, writer = os.pipe()
    site.callback(os.close, reader)
    site.callback(os.close, writer)
    os.set_blocking(writer, False)
    with suppress(BlockingIOError):
        while True:
            os.write(writer, bytes(4096))
    os.set_blocking(writer, True)
    leader = subprocess.Popen(["lockstep", "coordinator", "--store=store"], stderr=writer)
    site.callback(site.enter_context(leader).kill)
    site.work()
    submit(SHORT)
    do("lockstep wait ranks --store store")
