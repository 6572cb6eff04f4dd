"""A program in Python runs on string ids unchanged."""

import subprocess
from pathlib import Path

import networkx
import pyarrow as pa
import pyarrow.parquet
import pytest

import lockstep
from lockstep import Messages, Vertex, VertexId

PROGRAM = """
from lockstep import Messages, Vertex, VertexId, program

@program()
def reach(vertex: Vertex[VertexId, VertexId], messages: Messages[VertexId], {origin}: VertexId):
    if vertex.superstep == 0:
        vertex.value = vertex.id
        if vertex.id == {origin}:
            vertex.send_to_neighbours(vertex.id)
    for sender in messages:
        vertex.value = sender
    vertex.vote_to_halt()
"""


def run(origin, *options):
    Path("reach.py").write_text(PROGRAM.format(origin=origin))
    Path("edges.tsv").write_text("src\tdst\na\tb,c\nb,c\té\n", encoding="utf-8")
    words = "lockstep run reach.py --ids string --input edges.tsv --output out --workers 2 --threads 1"
    return subprocess.run([*words.split(), *options], capture_output=True, text=True, check=False)


def test_a_source_is_given_and_vertex_ids_are_written_as_strings(temporary):
    outcome = run("source", "--source", "b,c")
    assert outcome.returncode == 0, outcome.stderr
    rows = pyarrow.parquet.read_table("out").to_pylist()
    assert {row["id"]: row["value"] for row in rows} == {"a": "a", "b,c": "b,c", "é": "b,c"}


def test_no_parameter_is_taken_for_the_number_of_a_string(temporary):
    outcome = run("iterations", "--iterations", "1")
    assert outcome.returncode == 1 and '"1", which is not a vertex' in outcome.stderr


@lockstep.program()
def last_sender(
    vertex: Vertex[VertexId, VertexId], messages: Messages[VertexId], senders: set[VertexId], bad: VertexId
):
    if vertex.superstep == 0:
        vertex.value = vertex.id
        if vertex.id in senders:
            vertex.send_to_neighbours(vertex.id)
    for sender in messages:
        if vertex.id == bad:
            raise ValueError("it may get no message")
        vertex.value = sender
    vertex.vote_to_halt()


@pytest.mark.parametrize("is_compiled", [True, False])
def test_any_parameter_can_name_strings_and_a_failure_names_one(is_compiled):
    edges = [("a", "b,c"), ("b,c", "é"), ("z", "é")]

    def values(**parameters):
        if is_compiled:
            return lockstep.run(last_sender, edges, workers=2, **parameters).to_dict()
        return last_sender.run_uncompiled(edges, **parameters)

    assert values(senders=["b,c", "a"], bad="z") == {"a": "a", "b,c": "a", "é": "b,c", "z": "z"}
    with pytest.raises((lockstep.JobError, ValueError), match="at vertex ['\"]é['\"]"):
        values(senders=["z"], bad="é")
    with pytest.raises(lockstep.Error, match="['\"]b['\"]"):
        values(senders=["b"], bad="é")


def test_ranks_of_strings_start_from_an_earlier_result_and_jump_to_seeds():
    edges = [("a", "b"), ("b", "c"), ("c", "a"), ("c", "d")]
    seeds = {"a": 3.0, "d": 1.0}
    first = lockstep.pagerank(edges, seeds=seeds, iterations=4, workers=2)
    second = lockstep.pagerank(
        edges, seeds=seeds | {"gone": 9.0}, missing_seeds="skip", initial=first, tolerance=1e-12
    )
    expected = networkx.pagerank(networkx.DiGraph(edges), personalization=seeds, tol=1e-14, max_iter=1000)
    assert second.to_dict() == pytest.approx(expected, rel=1e-9)
    assert second.report["missing_seeds"] == {"count": 1, "examples": ["gone"]}


def test_a_prepared_graph_remembers_that_its_ids_are_strings(temporary):
    graph = lockstep.prepare(pyarrow.table({"src": ["b", "a"], "dst": ["a", "é"]}), output="graph", workers=1)
    assert lockstep.bfs(graph, source="b", workers=2).to_dict() == {"b": 0, "a": 1, "é": 2}


@pytest.mark.parametrize("kind", [pa.binary(), pa.binary(16), pa.uuid()], ids=str)
def test_binary_ids_come_back_as_their_bytes_and_serve_as_earlier_labels(kind: pa.DataType) -> None:
    low, middle, high = (bytes([first]) + bytes(15) for first in (0, 0x7F, 0xFF))
    earlier = lockstep.wcc(pa.table({"src": pa.array([high], kind), "dst": pa.array([middle], kind)}))
    assert earlier.to_dict() == {middle: middle, high: middle}
    assert lockstep.wcc([(high, low)], initial=earlier).to_dict() == dict.fromkeys([low, middle, high], low)


def test_parquet_and_a_prepared_graph_say_that_their_ids_are_strings(tmp_path: Path) -> None:
    file = tmp_path / "links.parquet"
    pyarrow.parquet.write_table(pa.table({"from_host": ["a,b", "7"], "to_host": ["7", "07"]}), file)
    for edges in file, lockstep.prepare(file, tmp_path / "graph", workers=1).url:
        assert lockstep.bfs(edges, "a,b", workers=1).to_dict() == {"a,b": 0, "7": 1, "07": 2}
        assert lockstep.bfs(edges, "7", workers=1).to_dict()["07"] == 1
        assert set(lockstep.wcc(edges, workers=1).to_dict().values()) == {"07"}
    with pytest.raises(lockstep.JobError, match="does not hold integers"):
        lockstep.wcc(file, ids="number", workers=1)


def test_an_initial_id_that_was_written_as_a_float_is_not_passed_over(tmp_path: Path) -> None:
    edges, file, initial = pa.table({"src": ["1"], "dst": ["2"]}), tmp_path / "e.parquet", tmp_path / "i.csv"
    pyarrow.parquet.write_table(edges, file)
    initial.write_text("id,value\n1.0,0.9\n2.0,0.1\n")
    for given in edges, file:
        with pytest.raises(lockstep.JobError, match="written as a float"):
            lockstep.pagerank(given, initial=initial, workers=1)


def test_two_columns_of_any_names_are_edges_only_where_direction_does_not_matter(tmp_path: Path) -> None:
    edges = pa.table({"u": ["a", "c"], "v": ["b", "b"]})
    assert lockstep.wcc(edges, workers=1).to_dict() == {"a": "a", "b": "a", "c": "a"}
    with pytest.raises(lockstep.JobError, match="keys could be vertices"):
        lockstep.wcc({"a": ["b", "c"], "b": ["c", "a"]})
    assert lockstep.wcc({"u": [2], "v": [1]}, workers=1).to_dict() == {1: 1, 2: 1}
    assert lockstep.bfs(edges, "a", undirected=True, workers=1).to_dict() == {"a": 0, "b": 1, "c": 2}
    for job in lambda: lockstep.pagerank(edges), lambda: lockstep.prepare(edges, tmp_path / "graph"):
        with pytest.raises(lockstep.JobError, match="do not say which"):
            job()
