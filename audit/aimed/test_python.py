"""Users' programs and the Python package."""

import gc
import os
import signal
import sys
from collections.abc import Iterator
from pathlib import Path
from random import Random
from typing import Any

import deltalake
import networkx
import numpy as np
import pandas
import polars
import pyarrow
import pytest
import scipy.sparse
from rig import SEED, Rig, rows, succeed
from samples import as_text, components, distances, draw_edges, write

import lockstep

EDGES = draw_edges(300, 1500)
ENDLESS = "checksum --iterations 100000000 --input generated:chain?length=9"
PRIME = 1_000_003
ORDERED = """
for message in messages:
    v.value = (v.value * 31 + message) % 1000003
if v.superstep < 8:
    for edge in v.edges:
        v.value = (v.value * 17 + edge.target) % 1000003
        v.send(edge.target, v.value - 500000)
"""


def source_of(body: str, options: str = "", value: str = "int") -> str:
    head = f"import math\nfrom lockstep import Vertex, program\n@program({options})\n"
    lines = [*body.strip().splitlines(), "v.vote_to_halt()"]
    return f"{head}def own(v: Vertex[{value}, int], messages):\n" + "".join(f"    {it}\n" for it in lines)


def load(file: str) -> Any:
    names: dict[str, Any] = {}
    exec(compile(Path(file).read_text(), Path(file).resolve(), "exec"), names)
    return names["own"]


@pytest.fixture
def cluster(rig: Rig) -> Iterator[Any]:
    with lockstep.connect(str(rig.store)) as connection:
        yield connection


def test_p100_a_job_whose_code_is_harmed_fails(rig: Rig) -> None:
    blocker, words = (
        rig.submit(ENDLESS),
        f"{write('own.py', source_of(ORDERED))} --input generated:chain?length=9",
    )
    jobs = [rig.submit(words) for _ in range(3)]
    gone, cut, changed = (next(Path(f"store/jobs/{job}/code").iterdir()) for job in jobs)
    gone.unlink()
    cut.write_bytes(cut.read_bytes()[:-1])
    changed.write_bytes(changed.read_bytes()[:-1] + b"?")
    succeed(f"cancel {blocker} --store store")
    for status in map(rig.until, jobs):
        assert status["state"] == "failed" and "code" in status["reason"]
        assert status["seconds"]["total"] - status["seconds"]["queued"] < 30


@pytest.mark.parametrize(
    "flaw, options",
    [
        ("raise ValueError('no')", ""),
        ("v.value = 1 // (v.id - 5)", ""),
        ("v.value = [1, 2][v.id]", ""),
        ("while v.value >= 0: v.value = (v.value + 1) % 7", "--vertex-timeout 2s"),
        ("v.value = len([n for n in range(v.id * 10**9)])", ""),
    ],
)
def test_p101_a_program_that_goes_wrong_fails_alone_and_says_where(flaw: str, options: str) -> None:
    with Rig() as rig:
        other = rig.form(3, "--memory 200MiB").submit(f"{ENDLESS} --workers 1")
        file = write("own.py", source_of(f"if v.id == 5:\n    {flaw}"))
        status = rig.until(rig.submit(f"{file} --input generated:chain?length=9 --workers 2 {options}"))
        assert (status["state"], status["attempt"]) == ("failed", 1)
        assert "vertex 5" in status["reason"] and "superstep 0" in status["reason"]
        assert rig.is_whole() and (rig.status(other)["state"], rig.status(other)["attempt"]) == ("running", 1)
        assert len(rig.answer("wcc --input generated:chain?length=9 --workers 2")) == 9


def test_p102_compiled_expressions_mean_what_they_do_in_python(rig: Rig) -> None:
    forms = ["({} + {})", "({} - {})", "({} * {})", "({} // (abs({}) + 1))", "({} % (-1 - abs({})))"]
    forms += ["({} / (abs({}) + 1))", "min({}, {})", "max({}, {})", "({} if n % 3 else {})", "({} < {})"]
    forms += ["(round({}) ^ int({}))", "(math.floor({}) >> 1 | math.ceil({}))", "({} or {})"]

    def draw(depth: int) -> str:
        leaf = random.choice(["n", "n", "(n / 4)", "-7", "2.5", "True", "(n * 0.1)"])
        return random.choice(forms).format(draw(depth - 1), draw(depth - 1)) if depth else leaf

    random, ring = Random(SEED), [(it, (it + 1) % 2400) for it in range(2400)]
    body = "n = v.id // 40 - 30\n" + "".join(
        f"if v.id % 40 == {it}: v.value = float({draw(3)})\n" for it in range(40)
    )
    file = write("own.py", source_of(body, value="float"))
    assert rig.answer(f"{file} --input {write('ring.tsv', as_text(ring))}") == load(file).run_uncompiled(ring)


def test_p103_p105_messages_and_edges_come_in_order(rig: Rig) -> None:
    pairs = [it[:2] for it in draw_edges(10_000, 50_000)]
    expected, mail = dict.fromkeys(range(1, 10_001), 0), list[tuple[int, int]]()
    for superstep in range(9):
        for target, message in sorted(mail):
            expected[target] = (expected[target] * 31 + message) % PRIME
        awake, mail = {target for target, _ in mail} if superstep else set(expected), []
        for source, target in sorted(it for it in pairs if it[0] in awake and superstep < 8):
            expected[source] = (expected[source] * 17 + target) % PRIME
            mail.append((target, expected[source] - 500_000))
    job = f"{write('own.py', source_of(ORDERED))} --input {write('edges.tsv', as_text(pairs))}"
    assert load("own.py").run_uncompiled(pairs) == expected
    assert rig.answer(f"{job} --workers 1") == expected
    assert (
        rows(rig.finish_through_a_loss(f"{job} --exchange relayed --checkpoint-every 1")["job"]) == expected
    )


@pytest.mark.parametrize(
    "call, options", [("send(99, 1)", ""), ("send(99, 1)", "combiner=sum"), ("request(99)", "")]
)
def test_p104_an_unknown_id_fails_the_job_unless_it_is_dropped(rig: Rig, call: str, options: str) -> None:
    body, graph = f"if v.superstep == 0: v.{call}", "--input generated:chain?length=9"
    assert "99" in rig.refusal(f"{write('strict.py', source_of(body, options))} {graph}")
    lenient = write("lenient.py", source_of(body, f"drops_unknown_ids=True, {options}"))
    assert len(rig.answer(f"{lenient} {graph}")) == 9


def test_p106_objects_are_read_as_documented_or_refused(cluster: Any) -> None:
    edges = list({it[:2]: it for it in [*EDGES, (0, 1, 1.0)]}.values())
    sources, targets, weights = map(list, zip(*edges, strict=True))
    columns, graph = {"weight": weights, "dst": targets, "src": sources}, networkx.DiGraph()
    graph.add_weighted_edges_from(edges)
    tables = [make(columns) for make in (dict, pandas.DataFrame, polars.DataFrame, pyarrow.table)]
    for given in [edges, graph, scipy.sparse.csr_array((weights, (sources, targets)), (301, 301)), *tables]:
        assert cluster.sssp(given, source=1).to_dict() == distances(edges)
    with pytest.raises(lockstep.JobError, match="does not hold integers"):
        cluster.wcc(pandas.DataFrame({"src": [1.0], "dst": [2.0]}))
    for given in [
        np.ones((3, 3), int),
        np.ones((2, 5), int),
        {1: [2, 3], 2: [3, 1]},
        pandas.Series([1]),
    ]:
        with pytest.raises(lockstep.UsageError):
            cluster.wcc(given)


def test_p107_a_result_has_every_row_and_a_users_output_stays(cluster: Any) -> None:
    with cluster.wcc(EDGES, vertices=[777], output="kept") as result:
        assert result.to_dict() == components(EDGES) | {777: 777}
    del result
    gc.collect()
    assert len(rows("kept")) == 301
    harmed = cluster.wcc(EDGES, output="harmed")
    max(Path("harmed").glob("part-*")).unlink()
    with pytest.raises(lockstep.UsageError):
        harmed.to_dict()


def test_p108_ctrl_c_cancels_and_each_failure_has_its_error(rig: Rig, cluster: Any) -> None:
    script = "import lockstep, signal; signal.signal(signal.SIGINT, signal.default_int_handler)\n"
    script += "lockstep.connect('store').pagerank([(1, 2), (2, 1), (3, 1)], iterations=10**8, job_id='long')"
    client = rig.start([sys.executable, "-c", script])
    rig.until("long", lambda it: it["superstep"])
    os.killpg(client.pid, signal.SIGINT)
    assert client.wait() == -signal.SIGINT and rig.status("long")["state"] == "cancelled"
    assert [it for it in Path("store/clients").rglob("*") if it.is_file()] == []
    with pytest.raises(lockstep.JobError):
        cluster.sssp(EDGES, source=999)
    with pytest.raises(lockstep.UsageError):
        cluster.pagerank(EDGES, damping=7)
    with pytest.raises(lockstep.CompileError):
        cluster.run(
            load(write("own.py", source_of("v.value = len(open('x').read())"))), EDGES, compile="always"
        )
    with pytest.raises(lockstep.UnavailableError), lockstep.connect("nowhere") as absent:
        absent.wcc(EDGES)


def test_p186_a_submitted_job_outlives_python(rig: Rig, cluster: Any) -> None:
    blocker = rig.submit(ENDLESS)
    script = "import lockstep, os\n"
    script += "job = lockstep.connect('store').submit('wcc', [(1, 2), (2, 3), (5, 4)], job_id='left')"
    assert rig.start([sys.executable, "-c", f"{script}; os.kill(os.getpid(), 9)"]).wait() == -signal.SIGKILL
    succeed(f"cancel {blocker} --store store")
    assert cluster.job("left").wait().to_dict() == {1: 1, 2: 1, 3: 1, 4: 4, 5: 4}


def test_p162_a_table_gives_the_rows_of_its_snapshot(rig: Rig, cluster: Any) -> None:
    deltalake.write_deltalake("table", pandas.DataFrame(EDGES, columns=["src", "dst", "weight"]))
    deltalake.DeltaTable("table").delete("weight > 4")
    for version, edges in enumerate([EDGES, [it for it in EDGES if it[2] <= 4]]):
        result = cluster.sssp(deltalake.DeltaTable("table", version=version), source=1)
        assert (result.to_dict(), result.report["edges"]) == (distances(edges), len(edges))
    files = [write("a/e.tsv", as_text(EDGES[:99])), write("b/e.tsv", as_text(EDGES[99:]))]
    assert cluster.pagerank(files).report["edges"] == len(EDGES)
    assert "e.tsv" in rig.refusal("pagerank --input a --input a/e.tsv")


def test_p260_spark_gives_and_gets_exactly_the_rows(cluster: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    for name, value in {"SPARK_LOCAL_IP": "127.0.0.1", "PYSPARK_PYTHON": sys.executable}.items():
        monkeypatch.setenv(name, value)
    with pytest.importorskip("pyspark.sql").SparkSession.builder.master("local[2]").getOrCreate() as spark:
        frame = spark.createDataFrame(EDGES, ["src", "dst", "weight"]).repartition(7).where("weight <= 4")
        edges = [it for it in EDGES if it[2] <= 4]
        result = cluster.sssp(frame, source=1)
        assert result.report["edges"] == len(edges)
        assert sorted(map(tuple, result.to_spark(spark).collect())) == sorted(distances(edges).items())
        large = pyarrow.table(
            {"src": np.array([2**64 - 1, 5], np.uint64), "dst": np.array([2**63, 6], np.uint64)}
        )
        labels = cluster.wcc(large).to_spark(spark)
        gc.collect()
        expected = {2**64 - 1: 2**63, 2**63: 2**63, 5: 5, 6: 5}
        assert dict(labels.collect()) == cluster.wcc(labels.toDF("src", "dst")).to_dict() == expected
        harmed = cluster.wcc(EDGES, output="harmed")
        frame = harmed.to_spark(spark)
        max(Path("harmed").glob("part-*")).unlink()
        assert sorted(map(tuple, frame.collect())) == sorted(components(EDGES).items())
        with pytest.raises(lockstep.UsageError):
            harmed.to_spark(spark)


def test_p261_the_backend_gives_networkxs_answers(rig: Rig) -> None:
    write("lockstep-0.dist-info/METADATA", "Name: lockstep\nVersion: 0\n")
    write(
        "lockstep-0.dist-info/entry_points.txt", "[networkx.backends]\nlockstep = lockstep.networkx_backend\n"
    )
    script = f"""
import lockstep, networkx as nx, pytest
graph = nx.relabel_nodes(nx.gnm_random_graph(200, 300, seed={SEED}), lambda n: (n, "a") if n % 2 else n)
with lockstep.connect("store"):
    for call in nx.pagerank, nx.triangles, nx.core_number, nx.clustering:
        assert call(graph, backend="lockstep") == pytest.approx(call(graph)), call
    for call in nx.single_source_shortest_path_length, nx.single_source_dijkstra_path_length:
        assert call(graph, 0, cutoff=4, backend="lockstep") == call(graph, 0, cutoff=4), call
    assert list(nx.connected_components(graph, backend="lockstep")) == list(nx.connected_components(graph))
"""
    assert rig.start([sys.executable, "-c", script]).wait() == 0


def test_p155_properties_are_the_cells_of_the_input(rig: Rig) -> None:
    body = "v.value += sum(messages)\nif v.superstep < 8:\n    v.send(v.id, 0)\n"
    body += "    for road in v.edge_properties: v.send(road.target, road.lanes)"
    road = "from typing import NamedTuple\nfrom lockstep import VertexId\n"
    road += "class Road(NamedTuple):\n    target: VertexId\n    lanes: int\n"
    file = write("own.py", road + source_of(body, "edge_properties=Road"))
    edges, expected = [(a, b, int(8 * it)) for a, b, it in draw_edges(20_000, 100_000)], [0] * 20_000
    for _, target, lanes in edges:
        expected[target - 1] += 8 * lanes
    text = as_text([("src", "dst", "lanes"), *edges])
    report = rig.finish_through_a_loss(f"{file} --input {write('e.tsv', text)} --checkpoint-every 1")
    assert rows(report["job"]) == dict(enumerate(expected, 1))
    assert "lanes" in rig.refusal(f"{file} --input {write('bad.tsv', text + as_text([(1, 2, 1.5)]))}")
