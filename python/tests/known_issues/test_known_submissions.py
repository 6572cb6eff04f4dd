"""Open bugs in how jobs are submitted and get their workers. Each has a page in journal/bugs."""

import os
import uuid
from pathlib import Path

import pytest
from cases import (
    IDLE,
    PATIENT,
    add_workers,
    hold_before,
    is_running,
    promise_state,
    reach,
    start_cluster,
    submit,
    watch,
    write_table,
)
from open_bugs import BrokenPromise, expected_to_fail, fails_on_request
from sites import SHORT, Site, attempt, do, status
from sites import site as site

LABEL = """
from lockstep import Vertex, program

@program()
def label(vertex: Vertex[str, int], messages):
    vertex.value = "page" if vertex.out_degree else "dead end"
    vertex.vote_to_halt()
"""


def promise_repetition(line: str) -> None:
    reply = attempt(line)
    if "with other options" in reply.stderr:
        raise BrokenPromise(reply.stderr)
    assert reply.returncode == 0, reply.stderr


@expected_to_fail("repeated-job-on-string-ids-needs-its-input")
def test_a_job_on_string_ids_can_be_repeated_once_its_input_is_gone(site: Site) -> None:
    start_cluster(site, "a")
    write_table("links.parquet", src=["a.org", "b.org"], dst=["b.org", "c.org"])
    line = "lockstep submit pagerank --input links.parquet --output ranks --job-id job --retry --store store"
    do(line)
    do("lockstep wait job --store store")
    do(line)
    os.remove("links.parquet")
    promise_repetition(line)


@expected_to_fail("open-job-on-binary-ids-cannot-be-repeated")
def test_an_open_job_on_a_prepared_graph_of_binary_ids_can_be_repeated(site: Site) -> None:
    """The job stays open, since its cluster has no worker."""
    ids = [uuid.UUID(int=n).bytes for n in range(10)]
    write_table("edges.parquet", src=ids, dst=ids[1:] + ids[:1])
    cluster = f"--workers 1 --threads 1 {PATIENT}"
    do(f"lockstep prepare --input edges.parquet --ids binary --output graph {cluster}")
    site.lead(options=PATIENT)
    line = "lockstep submit pagerank --input graph --output ranks --job-id job --retry --store store"
    do(line)
    promise_repetition(line)


@fails_on_request("job-fails-on-the-free-workers-while-fit-ones-are-busy")
def test_an_interpreted_job_waits_for_the_busy_workers_that_have_python(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    hold = hold_before(1, monkeypatch)
    start_cluster(site, "ab")
    submit(f"{SHORT} --workers 2", "other")
    reach(is_running, "other")
    with monkeypatch.context() as lacking:
        lacking.setenv("LOCKSTEP_PYTHON", os.path.abspath("no-python"))
        add_workers(site, "cd")
    Path("label.py").write_text(LABEL)
    Path("edges.tsv").write_text("1\t2\n2\t3\n")
    submit("label.py --compile never --input edges.tsv --workers 2")
    watch(seconds=15)
    hold.unlink()
    seen = watch()
    assert seen["state"] == "done" or "cannot interpret" in seen["reason"], seen
    promise_state("done", seen)


@fails_on_request("urgent-job-pauses-four-jobs-for-one")
def test_an_urgent_job_pauses_one_large_job_and_not_four_small_ones(site: Site) -> None:
    start_cluster(site, "abcdefgh")
    Path("edges.tsv").write_text("1\t2\n")
    Path("idle.py").write_text(IDLE)
    for job, workers in {"large": 4, "w": 1, "x": 1, "y": 1, "z": 1, "urgent": 4}.items():
        share = f"--workers {workers} --min-workers {workers} --priority {int(job == 'urgent')}"
        submit(f"idle.py --compile never --input edges.tsv {share}", job)
        reach(is_running, job)
    paused = [it["job"] for it in status()["jobs"] if "makes room for job urgent" in (it["reason"] or "")]
    assert paused
    if len(paused) > 1:
        raise BrokenPromise(f"it has paused {paused}")
