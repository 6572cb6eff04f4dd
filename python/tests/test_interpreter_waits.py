"""An interpreter holds up no recovery, has the string ids after any, and takes the memory of one batch."""

import os
import signal
from pathlib import Path

import pytest
from sites import Site, do, status, stop, submit
from sites import site as site
from support import wait_until

import lockstep
from lockstep import Vertex, program

pytestmark = pytest.mark.interpreted
IDS = [f"page {nth}" for nth in range(600)]
RING = "--input ring.tsv --ids string --no-header --output-format tsv --compile never --min-workers 1"
PASSING = '''
import os, signal, time
from lockstep import *

def is_first(mark):
    try:
        os.mkdir(mark)
    except FileExistsError:
        return False
    return True

def dawdle():
    """Takes a second and leaves a dot, unless this process has since begun the job again."""
    if not os.path.exists(f"again-{{os.getpid()}}"):
        with open(f"slow-{{os.getpid()}}", "a") as dots:
            dots.write(".")
        time.sleep(1)

def hold():
    while is_first("held") or not os.path.exists("open"):
        time.sleep(0.01)

@program
def passing(v: Vertex[VertexId, VertexId], messages):
    v.value = messages[0] if messages else v.id
    if v.superstep == 1 and os.path.exists(f"slow-{{os.getpid()}}"):
        is_first(f"again-{{os.getpid()}}")
    if v.superstep == 2:
        {fault}
    if v.superstep < 5:
        v.send(v.neighbours[0], v.value)
    v.vote_to_halt()
'''


def submit_passing(fault: str, options: str = "") -> None:
    Path("passing.py").write_text(PASSING.format(fault=fault))
    Path("ring.tsv").write_text("".join(f"{IDS[nth - 1]}\t{it}\n" for nth, it in enumerate(IDS)))
    submit(f"passing.py {RING} {options}")


def finish_passing() -> dict:
    do("lockstep wait ranks --store store")
    rows = [
        line.split("\t")
        for part in Path("disk/ranks").glob("part-*")
        for line in part.read_text().splitlines()
    ]
    assert dict(rows) == {it: IDS[nth - 5] for nth, it in enumerate(IDS)}
    return status("ranks")


def test_a_job_goes_on_without_an_interpreter_that_is_stopped(site: Site) -> None:
    site.lead(options="--failure-timeout 2s")
    site.work("a"), site.work("b")
    submit_passing("is_first('stopped') and os.kill(os.getpid(), signal.SIGSTOP)", "--vertex-timeout 5s")
    assert finish_passing()["attempt"] > 1
    assert "its Python has been stopped" in Path("processes.log").read_text()


def test_an_attempt_that_is_over_does_not_finish_its_batch(site: Site) -> None:
    site.lead()
    site.work("a")
    doomed = site.work("b")
    submit_passing("dawdle()", "--checkpoint-every 0")
    wait_until(lambda: len([*Path().glob("slow-*")]) == 2)
    os.kill(doomed.pid, signal.SIGKILL)
    finish_passing()
    assert max(len(it.read_text()) for it in Path().glob("slow-*")) < 30


def test_workers_that_come_and_go_all_have_the_strings(site: Site) -> None:
    site.lead()
    leaver, _ = site.work("a"), site.work("b")
    submit_passing("hold()", "--checkpoint-every 0")
    wait_until(Path("held").exists)
    site.work("c")
    leaver.terminate()
    wait_until(lambda: "leaving" in (status("ranks")["reason"] or ""))
    Path("open").touch()
    assert {it["name"] for it in finish_passing()["workers"]} == {"b", "c"}
    stop(leaver)


def test_an_attempt_that_only_writes_has_the_strings(site: Site) -> None:
    site.lead()
    doomed, *_ = map(site.work, "abc")
    submit_passing("hold()", "--checkpoint-every 1")
    wait_until(Path("held").exists)
    os.rename("disk", "away")
    Path("open").touch()
    wait_until(lambda: status("ranks")["state"] == "paused")
    os.kill(doomed.pid, signal.SIGKILL)
    site.work("d")
    os.rename("away", "disk")
    report = finish_passing()
    assert report["attempt"] > 1 and report["supersteps_redone"] == 0


def test_calls_that_fit_the_memory_one_by_one_need_not_fit_together(tmp_path: Path) -> None:
    @program
    def wide(v: Vertex[int, bytes], messages):
        v.value += sum(map(len, messages))
        if v.superstep < 2:
            v.send_to_neighbours(bytes(v.id + 300_000))
        v.vote_to_halt()

    ring = [(nth, (nth + 1) % 400) for nth in range(400)]
    result = lockstep.local(threads=1, memory="200MiB").run(wide, ring, workers=1)
    assert result.to_dict() == {to: 2 * (source + 300_000) for source, to in ring}
    assert result.report["workers"][0]["peak_memory_bytes"] <= 200 << 20
