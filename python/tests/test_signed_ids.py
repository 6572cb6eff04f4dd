"""Tables and programs with negative ids."""

import runpy
from pathlib import Path
from typing import NamedTuple

import networkx
import pandas
import pyarrow as pa
import pytest

import lockstep
from lockstep import Fold, Max, Min, Vertex, VertexId, program

EDGES = [(-(2**63), 5), (5, -1), (2**63 - 1, 0), (-7, -8), (-8, 3), (-7, 3), (9, 3)]

least, greatest, of_none = Min(VertexId), Max(VertexId), Min(VertexId)


class Seen(NamedTuple):
    least: VertexId
    greatest: VertexId
    of_none: VertexId
    heard: VertexId
    remainder: int
    is_chosen: bool


@program(combiner=max)
def look(vertex: Vertex[Seen, VertexId], messages, chosen: set[VertexId]):
    if vertex.superstep == 0:
        vertex.aggregate(least, vertex.id)
        vertex.aggregate(greatest, vertex.id)
        for edge in vertex.edges:
            vertex.send(edge.target, vertex.id)
    else:
        vertex.value = Seen(
            vertex.aggregated(least),
            vertex.aggregated(greatest),
            vertex.aggregated(of_none),
            max(messages, default=vertex.id),
            vertex.id % 7,
            vertex.id in chosen,
        )
        vertex.vote_to_halt()


@pytest.mark.parametrize("kind", ["int32", "int64"])
def test_a_result_joins_with_its_table(cluster, kind):
    edges = pandas.DataFrame({"src": [-5, 2, 7], "dst": [2, -9, 8]}, dtype=kind)
    labels = cluster.wcc(edges, vertices=[-1]).to_arrow()
    assert labels.schema.types == [pa.type_for_alias(kind)] * 2
    joined = pa.table(edges).join(labels, "src", "id").sort_by("src")
    assert joined["value"].to_pylist() == [-9, -9, 7]
    assert cluster.bfs(edges, [-5, 7]).to_dict() == {-5: 0, 2: 1, -9: 2, 7: 0, 8: 1}


def test_a_program_sees_negative_ids_as_they_are(cluster):
    graph, chosen = networkx.DiGraph(EDGES), {-8, -1, 0, 9}
    ends = -(2**63), 2**63 - 1, 2**63 - 1
    expected = {it: Seen(*ends, max(graph.pred[it], default=it), it % 7, it in chosen) for it in graph}
    assert look.run_uncompiled(EDGES, chosen=chosen) == expected
    compiled = cluster.run(look, EDGES, chosen=chosen).to_dict()
    assert {vertex: Seen(**fields) for vertex, fields in compiled.items()} == expected


def test_a_value_that_the_type_of_the_ids_cannot_hold_widens_its_column(cluster):
    edges = pandas.DataFrame({"src": [1], "dst": [2]}, dtype="int8")
    found = cluster.run(look, edges, chosen=1).to_arrow()
    assert (found["id"].type, found["of_none"].to_pylist()) == (pa.int8(), [2**64 - 1] * 2)


def test_the_example_takes_the_smallest_signed_id(cluster):
    wcc = runpy.run_path(str(Path(__file__).resolve().parents[2] / "examples/wcc.py"))["wcc"]
    expected = {it: min(part) for part in networkx.connected_components(networkx.Graph(EDGES)) for it in part}
    assert cluster.run(wcc, EDGES).to_dict() == wcc.run_uncompiled(EDGES) == expected


class Pair(NamedTuple):
    sender: VertexId
    first_target: VertexId


@program()
def firsts(vertex: Vertex[Pair, Pair], messages):
    if vertex.superstep == 0 and vertex.out_degree > 0:
        vertex.send_to_neighbours(Pair(vertex.id, vertex.edges[0].target))
    for message in messages:
        vertex.value = message
        break
    vertex.vote_to_halt()


def test_edges_and_messages_come_in_the_same_order_compiled_or_not(cluster):
    edges = [(source, target) for source in (4, -4) for target in (-2, 2)]
    compiled = {vertex: Pair(**fields) for vertex, fields in cluster.run(firsts, edges).to_dict().items()}
    assert compiled == firsts.run_uncompiled(edges) and compiled[2].sender == -4


@program()
def step_down(vertex: Vertex[VertexId, int], messages):
    vertex.value = vertex.id - 1
    vertex.vote_to_halt()


@program()
def send_down(vertex: Vertex[int, int], messages):
    vertex.send(vertex.id - 1, 0)


@program(combiner=Fold(VertexId, min, 2**64 - 1))
def only_unsigned(vertex: Vertex[VertexId, VertexId], messages):
    vertex.vote_to_halt()


def test_no_number_is_taken_for_another(cluster):
    with pytest.raises(lockstep.Error, match=f"at vertex {-(2**63)} .*does not fit in VertexId"):
        cluster.run(step_down, EDGES)
    with pytest.raises(OverflowError):
        step_down.run_uncompiled(EDGES)
    with pytest.raises(lockstep.Error, match="sent a message to -6, which is not a vertex"):
        cluster.run(send_down, [(-5, -4)])
    with pytest.raises(lockstep.Error, match="identity does not suit a graph with negative ids"):
        cluster.run(only_unsigned, EDGES)
    with pytest.raises(lockstep.Error, match="has a negative id"):
        cluster.wcc([(-1, 2**64 - 1)])
    with pytest.raises(lockstep.UsageError, match="no 64-bit type"):
        step_down.run_uncompiled([(-1, 2**64 - 1)])
