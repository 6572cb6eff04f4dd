"""Open bugs at a worker's limits of memory and scratch space. Each has a page in journal/bugs."""

import base64
import json
import os
import re
import shutil
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from cases import AMPLE, executors, promise_state, reach, start_cluster, submit, watch, write_table
from open_bugs import BrokenPromise, expected_to_fail, fails_on_request
from sites import Process, Site, attempt, do
from sites import site as site
from test_memory import advice, checksum_report

from lockstep import Messages, Vertex, program

pytestmark = pytest.mark.interpreted

INFLOW = """
from lockstep import Messages, Vertex, program

@program(combiner=sum)
def inflow(vertex: Vertex[float, float], messages: Messages[float]):
    if vertex.in_degree < 1000:
        vertex.value = float(sum(edge.weight for edge in vertex.in_edges))
    vertex.vote_to_halt()
"""
WALK = """
from lockstep import Messages, Vertex, program

@program(combiner=sum)
def walk(vertex: Vertex[int, int], messages: Messages[int]):
    tokens = 1 if vertex.superstep == 0 else sum(messages)
    vertex.value += tokens
    if vertex.superstep < 2:
        for _ in range(tokens):
            vertex.send(vertex.neighbours[vertex.randrange(vertex.out_degree)], 1)
    vertex.vote_to_halt()
"""


@program(combiner=sum)
def cluster_size(vertex: Vertex[int, int], messages: Messages[int]) -> None:
    if vertex.superstep == 0:
        for edge in vertex.edges:
            if edge.weight > 0.5:
                vertex.contract_with(edge.target)
        vertex.send(vertex.id, 1)
    vertex.value = sum(messages)
    vertex.vote_to_halt()


def run(words: str, limits: str, workers: int = 3) -> Any:
    """Returns the job's report, whatever its end."""
    shutil.rmtree("out", ignore_errors=True)
    Path("report.json").unlink(missing_ok=True)
    cluster = f"--workers {workers} --threads 1 --failure-timeout 30s {limits}"
    reply = attempt(f"lockstep run {words} --output out --report report.json {cluster}")
    assert Path("report.json").exists(), reply.stderr
    return json.loads(Path("report.json").read_text())


def promise_enough_advice(words: str, small_limits: str, workers: int = 3) -> None:
    advised = advice(run(words, small_limits, workers))
    assert "--memory" in advised
    report = run(words, advised, workers)
    if report["state"] != "done":
        assert "memory" in report["reason"], report["reason"]
        raise BrokenPromise(f"under the advised {advised}: {report['reason']}")


def peak_mebibytes(workers: dict[str, Process]) -> int:
    """The kernel's high-water mark of the largest executor that is there now."""
    peaks = [0]
    for executor in (it for worker in workers.values() for it in executors(worker)):
        with suppress(OSError):
            peaks += [
                int(it) >> 10 for it in re.findall(r"VmHWM:\s*(\d+)", (executor / "status").read_text())
            ]
    return max(peaks)


def write_chain(edges: int) -> None:
    write_table("edges.parquet", src=numpy.arange(edges), dst=numpy.arange(edges) + 1)


@expected_to_fail("a-lack-of-scratch-space-is-noticed-late")
def test_hashed_ids_that_lack_a_third_of_their_room_are_refused_before_the_shuffle(temporary: Path) -> None:
    do("lockstep generate web --scale 18 --ids random --files 256 --output edges")
    report = checksum_report("edges", 32, memory=112)
    assert "of scratch space" in report["reason"]
    if report["loaded_fraction"] >= 0.5:
        raise BrokenPromise(report["loaded_fraction"])


@fails_on_request("long-urls-of-one-host-pass-the-memory-limit")
def test_long_urls_of_one_host_are_saved_within_the_memory_limit(site: Site) -> None:
    dice = numpy.random.default_rng(3)
    with open("links.tsv", "w") as file:
        for nth, (source, target) in enumerate(dice.integers(0, 200_000, (1_000_000, 2))):
            file.write(f"https://example.org/page/{source}\thttps://example.org/page/{target}\n")
            if nth % 50 == 0:
                token = base64.urlsafe_b64encode(dice.bytes(6000)).decode()
                file.write(f"https://example.org/page/{source}\thttps://ads.example/click?token={token}\n")
    workers = start_cluster(site, "abc", "--memory 400MiB")
    submit("checksum --input links.tsv --ids string --iterations 1000000000 --repeatable")
    reach(lambda it: it["superstep"] > 20)
    # The graph is uploaded in the background.
    watch(lambda _: peak_mebibytes(workers) > 400, 15)
    if (peak := peak_mebibytes(workers)) > 400:
        raise BrokenPromise(f"an executor took {peak} MiB")


@fails_on_request("many-small-files-are-not-in-the-budget")
def test_many_small_files_are_read_within_the_memory_limit(site: Site) -> None:
    os.mkdir("edges")
    for vertex in range(100_000):
        Path(f"edges/part-{vertex:06}.tsv").write_text(f"{vertex}\t{(7 * vertex + 1) % 100_000}\n")
    workers, peaks = start_cluster(site, "abc", "--memory 64MiB"), []
    submit("pagerank --input edges --workers 3")
    seen = watch(lambda _: peaks.append(peak_mebibytes(workers)))
    shutil.rmtree("edges")
    if max(peaks) > 64:
        raise BrokenPromise(f"an executor took {max(peaks)} MiB")
    assert seen["state"] == "done" or "--memory" in seen["reason"]


@fails_on_request("interpreted-call-gets-all-of-a-hubs-edges-at-once")
def test_the_advice_is_enough_for_an_interpreted_program_that_skips_a_hub(temporary: Path) -> None:
    sources = numpy.arange(12_000_000) + 1
    write_table("edges.parquet", src=sources, dst=0 * sources)
    Path("inflow.py").write_text(INFLOW)
    words = "inflow.py --compile never --input edges.parquet"
    promise_enough_advice(words, "--memory 100MiB --scratch-limit 16MiB")


@fails_on_request("interpreted-neighbours-are-copied-at-every-use")
def test_an_interpreted_hub_picks_from_its_neighbours_in_constant_time(temporary: Path) -> None:
    leaves = numpy.arange(100_000) + 1
    write_table("star.parquet", src=numpy.append(leaves, 0 * leaves), dst=numpy.append(0 * leaves, leaves))
    Path("walk.py").write_text(WALK)
    report = run("walk.py --compile never --input star.parquet --vertex-timeout 20s", AMPLE, workers=1)
    assert report["state"] == "done" or "did not return" in report["reason"], report["reason"]
    promise_state("done", report)


@fails_on_request("advice-is-too-low-for-mostly-isolated-vertices")
def test_the_advice_is_enough_for_mostly_isolated_vertices(temporary: Path) -> None:
    write_chain(1000)
    write_table("vertices.parquet", id=numpy.arange(60_000_000, dtype="i4"))
    words = "pagerank --input edges.parquet --vertices vertices.parquet --iterations 2"
    promise_enough_advice(words, "--memory 100MiB --scratch-limit 16MiB")


@fails_on_request("advice-leaves-out-the-table-of-pairs")
def test_the_advice_is_enough_for_a_large_table_of_pairs(temporary: Path) -> None:
    ids, pairs = numpy.arange(2000), numpy.arange(3_000_000)
    write_table("edges.parquet", src=numpy.append(ids, ids), dst=numpy.append(ids + 1, 7 * ids + 3) % 2000)
    write_table("pairs.parquet", source=pairs // 2000, target=pairs % 2000)
    promise_enough_advice("bfs --input edges.parquet --pairs pairs.parquet", "--memory 48MiB")


@fails_on_request("contracting-a-large-group-outgrows-the-advice")
def test_the_advice_is_enough_to_contract_a_large_group(temporary: Path) -> None:
    write_chain(4_000_000)
    cluster_size.compile("program.so")
    promise_enough_advice("program.so --input edges.parquet", "--memory 64MiB --scratch-limit 16MiB")


def seconds_for_a_superstep(limits: str, most_seconds: float) -> float:
    """Processor time of `scc`, until it has ended or has taken `most_seconds`."""
    ticks: dict[Path, int] = {}

    def seconds() -> float:
        for executor in (it for worker in workers.values() for it in executors(worker)):
            with suppress(OSError):
                ticks[executor] = sum(map(int, (executor / "stat").read_text().split(")")[-1].split()[11:13]))
        return sum(ticks.values()) / os.sysconf("SC_CLK_TCK")

    for folder in ("store", "job"):
        shutil.rmtree(folder, ignore_errors=True)
    with Site() as cluster:
        workers = start_cluster(cluster, "abc", limits)
        submit("scc --input edges.parquet --workers 3 --repeatable")
        seen = watch(lambda _: seconds() > most_seconds)
    assert seen["state"] in ("running", "writing", "done"), seen
    return seconds() / max(seen["superstep"], 1)


@fails_on_request("long-chain-crawls-under-the-advised-memory")
def test_a_long_chain_is_at_most_twenty_times_as_slow_under_the_advised_memory(site: Site) -> None:
    write_chain(4_000_000)
    advised = advice(run("scc --input edges.parquet", "--memory 48MiB --scratch-limit 16MiB"))
    ample, tight = (seconds_for_a_superstep(limits, 60) for limits in (AMPLE, advised))
    if tight > 20 * ample:
        raise BrokenPromise(f"a superstep took {tight:.2f} s with {advised}, and {ample:.2f} s with {AMPLE}")


@fails_on_request("advice-for-a-subgraph-is-refused-again-and-again")
def test_the_advice_is_enough_for_distinct_edges(temporary: Path) -> None:
    words = "cdlp --iterations 1 --distinct --input generated:web?scale=19&ids=random"
    promise_enough_advice(words, "--memory 50MiB --scratch-limit 4MiB", workers=2)


@fails_on_request("refused-checkpoint-is-reported-as-memory")
def test_a_refused_checkpoint_is_not_reported_as_memory(temporary: Path) -> None:
    dice = numpy.random.default_rng(1)
    ids = dice.integers(0, 2**63, 6000)
    edges = pa.table({end: dice.choice(ids, 1_500_000) for end in ("source", "target")})
    pq.write_table(edges, "edges.parquet", row_group_size=50_000)
    words = "triangles --strict --input edges.parquet --checkpoint-every 1"
    report = run(words, "--memory 80MiB --scratch-limit 290MiB", workers=1)
    assert report["state"] == "done", report["reason"]
    if (peak := report["workers"][0]["peak_memory_bytes"] >> 20) > 100:
        raise BrokenPromise(f"the report has a peak of {peak} MiB")
