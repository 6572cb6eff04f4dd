"""Programs that change their graph, compiled and uncompiled, and Louvain against NetworkX."""

import dataclasses
import random
from pathlib import Path
from typing import Any, NamedTuple

import networkx as nx
import pytest
from test_programs import example

import lockstep
from lockstep import Array, Connection, Messages, Vertex, VertexId, program
from lockstep import networkx_backend as backend

NAMES = {"numbers": lambda n: 2**64 - 1 - n, "negative": lambda n: n - 100, "strings": lambda n: f"p{n}"}


def test_the_spanning_forest_weighs_what_networkxs_does(cluster: Connection) -> None:
    graph, chance = nx.gnm_random_graph(600, 700, seed=1), random.Random(1)
    nx.set_edge_attributes(graph, {edge: chance.randrange(-3, 9) for edge in graph.edges}, "weight")
    forest = nx.minimum_spanning_tree(graph)
    trees = [(tree, forest.subgraph(tree).size("weight")) for tree in nx.connected_components(forest)]
    expected = {vertex: weight for tree, weight in trees for vertex in tree}
    with cluster.run(example("spanning_forest"), graph) as result:
        assert result.to_dict() == example("spanning_forest").run_uncompiled(graph) == expected


class Seen(NamedTuple):
    digest: int
    group: VertexId
    degrees: Array[int, 8]


def join(own: Seen, of_group: Seen) -> Seen:
    return Seen(own.digest - of_group.digest, of_group.group, own.degrees + of_group.degrees)


def restless_by(number_of: Any) -> Any:
    @program(expand=join)
    def restless(vertex: Vertex[Seen, int], messages: Messages[int]) -> None:
        digest = vertex.value.digest + vertex.vertex_count + sum(messages)
        for edge in vertex.edges:
            digest = (digest * 31 + number_of(edge.target, vertex.id) + int(edge.weight)) % 1_000_003
        vertex.value = Seen(digest, vertex.id, vertex.value.degrees + vertex.in_degree)
        vertex.vote_to_halt()
        if vertex.superstep < 4:
            vertex.send_to_neighbours(digest % 100)
            for edge in vertex.edges:
                if vertex.random() < 0.1:
                    vertex.remove_edges(edge.target)
                if vertex.random() < 0.05:
                    vertex.contract_with(edge.target)
            for back in vertex.in_edges:
                if vertex.random() < 0.1:
                    vertex.add_edge(back.source, back.weight + 1)
                    vertex.add_edge(back.source)
            if vertex.random() < 0.02:
                vertex.remove()

    return restless


@pytest.mark.parametrize(
    ("ids", "merge", "number_of", "mode"),
    [
        ("numbers", None, lambda id, _: id, "always"),
        ("negative", sum, lambda id, _: id, "always"),
        ("strings", max, lambda id, own: (id < own) + 2 * (id == own), "always"),
        ("strings", max, lambda id, _: int(id[1:]), "never"),
    ],
)
def test_every_kind_of_change_is_the_same_compiled_and_not(
    cluster: Connection, ids: str, merge: Any, number_of: Any, mode: str
) -> None:
    name, changing = NAMES[ids], dataclasses.replace(restless_by(number_of), parallel_edges=merge)
    pairs = nx.gnm_random_graph(300, 1200, seed=3, directed=True).edges
    edges = [(name(a), name(b), (a + b) % 5) for a, b in pairs]
    plain = changing.run_uncompiled(edges)
    assert 20 < len({it.group for it in plain.values()}) < 200
    expected = {vertex: it._asdict() | {"degrees": list(it.degrees)} for vertex, it in plain.items()}
    assert cluster.run(changing, edges, checkpoint_every=1, compile=mode).to_dict() == expected


class Size(NamedTuple):
    size: int


@program(vertex_properties=Size)
def mistaken(vertex: Vertex[int, int], messages: Messages[int], mistake: int) -> None:
    if vertex.id == 1:
        vertex.remove()
    elif mistake == 0:
        vertex.request(2)
    elif mistake == 1 and vertex.superstep == 1:
        vertex.contract_with(1)
    elif mistake == 2:
        vertex.value = vertex.properties.size


def test_a_mistake_in_a_change_is_named_compiled_and_not(cluster: Connection) -> None:
    sizes = {"id": [1, 2], "size": [5, 6]}
    for mistake, why in enumerate(
        ["cannot have requests", "of the present graph", "until the graph changes"]
    ):
        with pytest.raises(lockstep.JobError, match=why):
            cluster.run(mistaken, [(1, 2)], vertices=sizes, mistake=mistake)
        with pytest.raises((RuntimeError, LookupError), match=why):
            mistaken.run_uncompiled([(1, 2)], sizes, mistake=mistake)


def test_a_program_with_a_priority_cannot_change_the_graph(tmp_path: Path) -> None:
    @program(combiner=min, priority=lambda message: message)
    def hasty(vertex: Vertex[int, float], messages: Messages[float]) -> None:
        vertex.remove()

    with pytest.raises(lockstep.CompileError, match="cannot change the graph"):
        hasty.compile(tmp_path / "hasty.so")


@pytest.mark.parametrize(
    "graph", [nx.karate_club_graph(), nx.les_miserables_graph()], ids=["karate", "novel"]
)
@pytest.mark.parametrize(("weight", "resolution"), [(None, 1), ("weight", 1), ("weight", 0.5)])
def test_louvain_is_as_good_as_networkxs(
    cluster: Connection, graph: Any, weight: Any, resolution: float
) -> None:
    with cluster.louvain(graph, weighted=bool(weight), resolution=resolution) as result:
        groups = nx.utils.groups(result.to_dict())
    assert all(label == min(it) and nx.is_connected(graph.subgraph(it)) for label, it in groups.items())
    found = nx.community.modularity(graph, groups.values(), weight, resolution)
    assert result.aggregators["modularity"] == pytest.approx(found)
    theirs = nx.community.louvain_communities(graph, weight, resolution, seed=0)
    assert found >= 0.98 * nx.community.modularity(graph, theirs, weight, resolution)


@pytest.mark.usefixtures("cluster")
def test_the_backend_finds_communities_in_undirected_graphs() -> None:
    graph = nx.disjoint_union(nx.ring_of_cliques(6, 5), nx.empty_graph(2))
    graph.add_edge(31, 31)
    for each in graph, nx.MultiGraph(graph), nx.empty_graph(3), nx.Graph():
        found, expected = (it.louvain_communities(each, seed=1) for it in (backend, nx.community))
        assert sorted(map(sorted, found)) == sorted(map(sorted, expected))
    with pytest.raises(NotImplementedError):
        backend.louvain_communities(nx.DiGraph(graph))
