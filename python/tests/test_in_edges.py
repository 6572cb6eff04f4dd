"""In-edges, compiled and uncompiled, against NetworkX."""

from typing import NamedTuple

import networkx
import pytest
from test_programs import example

import lockstep
from lockstep import Array, Vertex, VertexId, program


def test_hits_agrees_with_networkx():
    graph, hits = networkx.gnm_random_graph(200, 1500, seed=4, directed=True), example("hits")
    hubs, authorities = networkx.hits(graph, tol=1e-13)
    uncompiled = {vertex: it._asdict() for vertex, it in hits.run_uncompiled(graph, iterations=40).items()}
    for scores in lockstep.run(hits, graph, iterations=40, workers=3).to_dict(), uncompiled:
        assert {vertex: it["hub"] for vertex, it in scores.items()} == pytest.approx(hubs, abs=1e-10)
        found = {vertex: it["authority"] for vertex, it in scores.items()}
        assert found == pytest.approx(authorities, abs=1e-10)


class Seen(NamedTuple):
    degree: int
    last_source: VertexId
    in_weight: float
    echo: Array[float, 9]


@program(along_edge=lambda message, weight: message * weight)
def look_back(vertex: Vertex[Seen, Array[float, 9]], messages):
    last = vertex.in_edges[-1].source if len(vertex.in_edges) else vertex.id
    seen = Seen(vertex.in_degree, last, sum(edge.weight for edge in vertex.in_edges), vertex.value.echo)
    for message in messages:
        seen = Seen(seen.degree, last, seen.in_weight, seen.echo + message)
    vertex.value = seen
    if vertex.superstep == 0:
        vertex.send_to_in_neighbours(vertex.in_degree)
    vertex.vote_to_halt()


def test_in_edges_are_counted_listed_and_followed_with_their_weights():
    edges = [(f"p{a}", f"p{b}", (a + b + n) % 5) for a, b, n in networkx.scale_free_graph(300, seed=2).edges]
    graph = networkx.MultiDiGraph()
    graph.add_weighted_edges_from(edges)
    expected = {
        vertex: {
            "degree": graph.in_degree(vertex),
            "last_source": max(graph.predecessors(vertex), default=vertex),
            "in_weight": graph.in_degree(vertex, "weight"),
            "echo": [sum(graph.in_degree(to) * w for _, to, w in graph.out_edges(vertex, "weight"))] * 9,
        }
        for vertex in graph
    }
    assert lockstep.run(look_back, edges, workers=2).to_dict() == expected
    plain = look_back.run_uncompiled(edges)
    assert {vertex: it._asdict() | {"echo": list(it.echo)} for vertex, it in plain.items()} == expected


def test_a_program_with_a_priority_is_refused_in_edges(tmp_path):
    @program(combiner=min, priority=lambda message: message)
    def hasty(vertex: Vertex[int, float], messages):
        vertex.value = vertex.in_degree

    with pytest.raises(lockstep.CompileError, match="cannot use in-edges"):
        hasty.compile(tmp_path / "hasty.so")
