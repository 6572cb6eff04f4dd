"""Programs, tables and repeated edges stay within a worker's limits, and what a refusal advises is enough."""

import json
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

import numpy
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from sites import CHAIN, Site, attempt, do, status
from support import wait_until

from lockstep import Fold, Master, Messages, Vertex, VertexId, program

LIMIT_MEBIBYTES = 128
RING = 100_000
TINY = "--memory 20MiB"


@program(combiner=sum, parallel_edges=sum)
def adds(vertex: Vertex[float, int], messages: Messages[int], stride: int = 1, rests: int = 0) -> None:
    if vertex.superstep == rests + 1 and vertex.id % stride == 0 and vertex.id < 100 * stride:
        for nth in range(200_000):
            vertex.add_edge(nth * (vertex.id // stride + 1) % 100, 1.0 + nth % 3)
    vertex.value = 0.0
    for edge in vertex.edges:
        vertex.value += edge.weight * (edge.target + 1)
    if vertex.superstep > 2 * rests + 1:
        vertex.vote_to_halt()


@program()
def collects(vertex: Vertex[int, int], messages: Messages[int], items: int = 1) -> None:
    if vertex.id == 0:
        squares = [item * item for item in range(items)]
        vertex.value = squares[vertex.randrange(items)]
    vertex.vote_to_halt()


@program()
def keeps_collecting(vertex: Vertex[int, int], messages: Messages[int]) -> None:
    if vertex.id == 0:
        vertex.value = len([item * item for item in range(8_000_000)])


def collect_while_combining(total: int, message: int) -> int:
    return len([item * item for item in range(total * message)]) + total + message


@program(combiner=Fold(int, collect_while_combining, 0))
def meets(vertex: Vertex[int, int], messages: Messages[int]) -> None:
    """The two messages are first combined by their receiver."""
    if vertex.superstep == 0 and vertex.id % (RING - 1) == 0:
        vertex.send(7, 6000)
    vertex.value = sum(messages)
    vertex.vote_to_halt()


def collect_between_supersteps(master: Master) -> None:
    if len([item * item for item in range(30_000_000)]) > master.superstep:
        master.end_job()


@program(master=collect_between_supersteps)
def idles(vertex: Vertex[int, int], messages: Messages[int]) -> None:
    vertex.value += 1


class Road(NamedTuple):
    target: VertexId
    lanes: float


@program(combiner=sum, edge_properties=Road)
def lanes(vertex: Vertex[float, float], messages: Messages[float]) -> None:
    for road in vertex.edge_properties:
        vertex.value += road.lanes
    vertex.vote_to_halt()


def run(words: str, limits: str) -> Any:
    """Returns the report of a job that is done or asks for memory, and has kept its `limits`."""
    reply = attempt(f"lockstep run {words} --output out --output-format tsv --report report.json {limits}")
    assert reply.returncode == 0 or "--memory" in reply.stderr, reply.stderr
    report = json.loads(Path("report.json").read_text())
    if limits != TINY:
        peak = max(worker["peak_memory_bytes"] for worker in report["workers"])
        assert peak <= int(re.findall(r"--memory (\d+)", limits)[0]) << 20, report
    return report


def advice(report: Any) -> str:
    assert report["state"] != "done"
    scratch = re.findall(r"(\d+MiB) of scratch", report["reason"])
    return " ".join(
        [*re.findall(r"--memory \d+MiB", report["reason"]), *(f"--scratch-limit {it}" for it in scratch)]
    )


def values() -> dict[str, float]:
    lines = (line for part in Path("out").glob("part-*") for line in part.read_text().splitlines())
    return {id: float(value) for id, value in map(str.split, lines) if id != "id"}


def on_ring(code: Any) -> str:
    code.compile("program.so")
    Path("ring.tsv").write_text("".join(f"{n}\t{(n + 1) % RING}\n" for n in range(RING)))
    return "program.so --input ring.tsv --workers 2"


def assert_edges_were_added(stride: int) -> None:
    expected, nth = {str(n): (n + 1) % RING + 1.0 for n in range(RING)}, numpy.arange(200_000)
    for adder in range(100):
        expected[str(adder * stride)] += ((nth * (adder + 1) % 100 + 1) * (1 + nth % 3)).sum()
    assert values() == expected


@pytest.mark.parametrize("stride", [1000, 1])
def test_added_edges_stay_within_the_memory_limit(temporary: Path, stride: int) -> None:
    """The hundred vertices that add edges lie in one partition, unless they are far apart."""
    report = run(f"{on_ring(adds)} --threads 1 --stride {stride}", f"--memory {LIMIT_MEBIBYTES}MiB")
    assert report["state"] == "done"
    assert_edges_were_added(stride)


def test_edges_that_are_added_in_many_rounds_survive_a_loss(temporary: Path) -> None:
    """The worker is lost in the superstep that adds them, or soon after."""
    with Site() as site:
        site.lead()
        workers = [site.work(name, options=f"--memory {LIMIT_MEBIBYTES}MiB") for name in "abc"]
        words = "--rests 30 --checkpoint-every 10 --output-format tsv --job-id adds --store store"
        do(f"lockstep submit {on_ring(adds)} --output out {words}")
        wait_until(lambda: status("adds")["superstep"] >= 31)
        member = status("adds")["workers"][0]["name"]
        workers["abc".index(member)].kill()
        do("lockstep wait adds --store store")
    assert_edges_were_added(1)


@pytest.mark.parametrize("items", [1000, 30_000_000])
def test_the_list_of_one_call_stays_within_the_memory_limit(temporary: Path, items: int) -> None:
    report = run(f"{on_ring(collects)} --threads 1 --items {items}", f"--memory {LIMIT_MEBIBYTES}MiB")
    assert (report["state"] == "done") == (items == 1000)
    assert items == 1000 or "at vertex 0 in superstep 0" in report["reason"]


def test_the_list_of_a_master_step_stays_within_the_memory_limit(temporary: Path) -> None:
    reason = run(f"{on_ring(idles)} --threads 1", f"--memory {LIMIT_MEBIBYTES}MiB")["reason"]
    assert "master step" in reason and "try --memory" in reason


def test_the_list_of_a_combiner_stays_within_the_memory_limit_in_a_checkpoint(temporary: Path) -> None:
    words = f"{on_ring(meets)} --threads 1 --checkpoint-every 1"
    assert "try --memory" in run(words, f"--memory {LIMIT_MEBIBYTES}MiB")["reason"]


def test_a_call_that_has_lost_its_room_with_a_worker_pauses_its_job(temporary: Path) -> None:
    keeps_collecting.compile("program.so")
    with Site() as site:
        site.lead()
        large = site.work("large", options="--memory 640MiB")
        do(f"lockstep submit program.so --input {CHAIN} --output out --job-id lists --store store")
        wait_until(lambda: status("lists")["superstep"] >= 2)
        large.kill()
        site.work("small", options=f"--memory {LIMIT_MEBIBYTES}MiB")
        wait_until(lambda: "--memory" in (status("lists")["reason"] or ""))
        paused = status("lists")
        assert paused["state"] == "paused", paused["reason"]
        site.work("replacement", options="--memory 640MiB")
        wait_until(lambda: status("lists")["superstep"] > paused["superstep"] + 2)


def test_a_call_that_is_refused_its_list_gets_it_with_the_advised_memory(temporary: Path) -> None:
    words = f"{on_ring(collects)} --threads 1 --items 12000000"
    assert run(words, advice(run(words, f"--memory {LIMIT_MEBIBYTES}MiB")))["state"] == "done"


def test_the_list_of_one_call_is_not_charged_to_every_thread(temporary: Path) -> None:
    assert run(f"{on_ring(collects)} --threads 8 --items 12000000", "--memory 640MiB")["state"] == "done"


def write(name: str, ids: str, **columns: Iterable[Any]) -> None:
    """Columns of integers hold ids, which are spelled as the job's `ids`."""

    def spelled(column: Any) -> Any:
        if column.dtype.kind == "f":
            return column
        hashed = pa.array(column.astype("u8") * 0x9E3779B97F4A7C15 >> 1)
        # Those beyond the graph's all sort last.
        prefix = pa.array(["https://example.org/", "zzz/"]).take((column >= 10**6).astype(int))
        return hashed if ids == "integer" else pc.binary_join_element_wise(prefix, hashed.cast("string"), "")

    pq.write_table(pa.table({key: spelled(it) for key, it in columns.items()}), name, row_group_size=100_000)


def test_a_worker_that_cannot_read_a_file_is_advised_enough_to_count_the_graph(temporary: Path) -> None:
    dice, edges = numpy.random.default_rng(1), 2_000_000
    ends = {end: dice.integers(0, 200_000, edges) for end in ("src", "dst")}
    pq.write_table(pa.table({**ends, "weight": dice.random(edges)}), "edges.parquet")
    words = "sssp --source 1 --input edges.parquet --workers 1 --threads 1"
    report = run(words, advice(run(words, TINY)))
    report = report if report["state"] == "done" else run(words, advice(report))
    assert (report["state"], report["edges"]) == ("done", edges), report["reason"]


@pytest.mark.parametrize("ids", ["integer", "string"])
@pytest.mark.parametrize("table", ["vertices", "seeds", "repeated seed", "targets", "initial", "properties"])
def test_one_advice_is_enough_whatever_a_table_holds(temporary: Path, table: str, ids: str) -> None:
    """Each table has many more rows than the graph has vertices."""
    dice, rows = numpy.random.default_rng(67), 3_000_000
    vertices, edges = (300_000, 1_500_000) if table == "properties" else (70_000, 70_000)
    sources, targets = numpy.arange(edges) % vertices, dice.integers(0, vertices, edges)
    write(
        "edges.parquet",
        ids,
        src=sources,
        dst=targets,
        **{"lanes": numpy.ones(edges)} if edges > vertices else {},
    )
    write("few.parquet", ids, id=numpy.arange(3))
    foreign = numpy.r_[numpy.arange(vertices), 10**6 + numpy.arange(rows)]
    ranks = "pagerank --iterations 2"
    words, columns = {
        "vertices": (f"{ranks} --vertices", {"id": dice.integers(0, vertices, 2 * rows)}),
        "seeds": (f"{ranks} --missing-seeds skip --seeds", {"id": foreign}),
        "repeated seed": (f"{ranks} --seeds", {"id": dice.integers(0, 2, rows)}),
        "targets": ("bfs --seeds few.parquet --nearest --targets", {"id": dice.integers(0, vertices, rows)}),
        "initial": (f"{ranks} --initial", {"id": foreign, "value": dice.random(len(foreign))}),
        "properties": ("lanes.so --vertices", {"id": numpy.arange(vertices)}),
    }[table]
    write("table.parquet", ids, **columns)
    if table == "properties":
        lanes.compile("lanes.so")
    words += " table.parquet --input edges.parquet --workers 2 --threads 2" + " --ids string" * (
        ids == "string"
    )
    report = run(words, advice(run(words, TINY)))
    assert (report["state"], report["vertices"]) == ("done", vertices), report["reason"]


def test_a_pair_that_is_repeated_millions_of_times_is_ranked_in_little_memory(temporary: Path) -> None:
    dice, repeats, vertices = numpy.random.default_rng(3), 4_000_000, 40_000
    sources, targets = (
        numpy.r_[[id] * repeats, dice.integers(0, vertices, 2 * repeats)] for id in (7, 22_222)
    )
    order = dice.permutation(len(sources))
    pq.write_table(pa.table({"src": sources[order], "dst": targets[order]}), "edges.parquet")
    words = "pagerank --input edges.parquet --iterations 2 --workers 4 --threads 1"
    assert run(words, f"--memory {LIMIT_MEBIBYTES}MiB")["state"] == "done"
    ranks = numpy.full(vertices, 1 / vertices)
    for _ in range(2):
        ranks = 0.15 / vertices + 0.85 * numpy.bincount(targets, (ranks / numpy.bincount(sources))[sources])
    assert values() == pytest.approx({str(id): rank for id, rank in enumerate(ranks)}, rel=1e-9)


def checksum_report(edges: str, mebibytes: int, memory: int = 112) -> Any:
    attempt(
        f"lockstep run checksum --iterations 1 --input {edges} --output out-{mebibytes} "
        f"--workers 1 --threads 1 --memory {memory}MiB --scratch-limit {mebibytes}MiB "
        "--report report.json"
    )
    return json.loads(Path("report.json").read_text())


def test_a_job_that_lacks_only_scratch_space_is_refused_by_half_of_its_input(temporary: Path) -> None:
    do("lockstep generate web --scale 18 --ids random --files 256 --output edges")
    cases = [("edges", 999), ("edges/*[02468].*", 1), ("edges", 1)]
    done, half, whole = (checksum_report(*case) for case in cases)
    assert done["state"] == "done" and all("of scratch space" in it["reason"] for it in (half, whole))
    assert whole["input_bytes_read"] < 0.6 * done["input_bytes_read"]


def test_a_job_that_fits_is_not_refused_for_a_pattern_in_its_files(temporary: Path) -> None:
    """The files are equally long, but the last two of every four have only comments."""
    do("lockstep generate web --scale 18 --ids random --files 256 --output edges")
    for nth, file in enumerate(sorted(Path("edges").glob("part-*"))):
        if nth % 4 >= 2:
            file.write_text("1\t2\n" + "# no edge\n" * (file.stat().st_size // 10))
    assert checksum_report("edges", 38, memory=84)["state"] == "done"
