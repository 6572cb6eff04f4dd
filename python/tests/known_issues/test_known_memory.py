"""Open bugs at a worker's limits of memory and scratch space. Each has a page in journal/bugs."""

import json
from pathlib import Path
from typing import Any

import pytest
from sites import attempt, do
from test_known_upkeep import demand, known

from lockstep import Messages, Vertex, program

LIMIT_MEBIBYTES = 128


@program(combiner=sum, parallel_edges=sum)
def adds(vertex: Vertex[int, int], messages: Messages[int], stride: int = 1) -> None:
    if vertex.superstep == 1 and vertex.id % stride == 0 and vertex.id < 100 * stride:
        for _ in range(200_000):
            vertex.add_edge(vertex.randrange(100), 1.0)
    vertex.value = vertex.out_degree
    if vertex.superstep:
        vertex.vote_to_halt()


@program()
def collects(vertex: Vertex[int, int], messages: Messages[int], items: int = 1) -> None:
    if vertex.id == 0:
        squares = [item * item for item in range(items)]
        vertex.value = squares[vertex.randrange(items)]
    vertex.vote_to_halt()


def peak_mebibytes(code: Any, options: str) -> float:
    """Runs the program on a ring. The job must either be done or ask for more memory."""
    code.compile("program.so")
    Path("ring.tsv").write_text("".join(f"{n}\t{(n + 1) % 100_000}\n" for n in range(100_000)))
    reply = attempt(
        f"lockstep run program.so {options} --input ring.tsv --output out --report report.json "
        f"--workers 2 --threads 1 --memory {LIMIT_MEBIBYTES}MiB"
    )
    assert reply.returncode == 0 or "--memory" in reply.stderr, reply.stderr
    workers = json.loads(Path("report.json").read_text())["workers"]
    return float(max(worker["peak_memory_bytes"] for worker in workers) / 2**20)


@pytest.mark.parametrize("stride", [1000, pytest.param(1, marks=known("added-edges-pass-the-memory-limit"))])
def test_added_edges_stay_within_the_memory_limit(temporary: Path, stride: int) -> None:
    """The hundred vertices that add edges lie in one partition, unless they are far apart."""
    demand((peak := peak_mebibytes(adds, f"--stride {stride}")) <= LIMIT_MEBIBYTES, peak)


@pytest.mark.parametrize(
    "items", [1000, pytest.param(30_000_000, marks=known("collections-of-one-call-pass-the-memory-limit"))]
)
def test_the_list_of_one_call_stays_within_the_memory_limit(temporary: Path, items: int) -> None:
    demand((peak := peak_mebibytes(collects, f"--items {items}")) <= LIMIT_MEBIBYTES, peak)


@known("a-lack-of-scratch-space-is-noticed-late")
def test_a_job_that_lacks_only_scratch_space_is_refused_by_half_of_its_input(temporary: Path) -> None:
    def report(edges: str, mebibytes: int) -> Any:
        attempt(
            f"lockstep run checksum --iterations 1 --input {edges} --output out-{mebibytes} "
            f"--workers 1 --threads 1 --memory 112MiB --scratch-limit {mebibytes}MiB --report report.json"
        )
        return json.loads(Path("report.json").read_text())

    do("lockstep generate web --scale 18 --ids random --files 256 --output edges")
    done, half, whole = report("edges", 999), report("edges/*[02468].*", 1), report("edges", 1)
    assert done["state"] == "done" and all("of scratch space" in it["reason"] for it in (half, whole))
    demand(whole["input_bytes_read"] < 0.6 * done["input_bytes_read"], whole["input_bytes_read"])
