"""Limits, targets, nearest sources, tables of distances and paths, against NetworkX."""

import math
import random
import uuid

import networkx
import pandas
import pytest

import lockstep


@pytest.fixture(scope="module")
def roads():
    dice = random.Random(1)
    graph = networkx.DiGraph(networkx.convert_node_labels_to_integers(networkx.grid_2d_graph(12, 12)))
    networkx.set_edge_attributes(graph, {edge: 1 + dice.random() for edge in graph.edges}, "weight")
    graph.add_edge(500, 0, weight=1.0)
    return graph


def test_a_limit_gives_the_vertices_within_it(roads):
    within = lockstep.sssp(roads, 70, max_distance=4, workers=2)
    expected = networkx.single_source_dijkstra_path_length(roads, 70, cutoff=4)
    assert within.to_dict() == expected and len(within) == len(expected) < len(roads)
    hops = lockstep.bfs(roads, seeds=[70], max_distance=2, workers=2)
    assert hops.to_dict() == networkx.single_source_shortest_path_length(roads, 70, cutoff=2)


def test_a_table_of_distances_has_every_source_and_target(roads):
    depots, targets = pandas.DataFrame({"depot": [3, 77, 140], "name": list("abc")}), [0, 77, 500]
    table = lockstep.sssp(
        roads, seeds=depots, seed_columns="depot", targets=targets, each_source=True, workers=2
    )
    lengths = {it: networkx.single_source_dijkstra_path_length(roads, it) for it in depots["depot"]}
    assert table.to_dict() == {(it, to): lengths[it].get(to, math.inf) for it in lengths for to in targets}


def test_the_nearest_source_begins_each_path(roads):
    result = lockstep.sssp(roads, [3, 140], nearest=True, predecessors=True, workers=2)
    paths, rows = networkx.multi_source_dijkstra_path(roads, {3, 140}), result.to_dict()
    assert {it: rows[it]["source"] for it in paths} == {it: path[0] for it, path in paths.items()}
    assert [result.path(it) for it in (3, 60, 500)] == [[3], paths[60], []]


def test_a_path_is_a_list_of_vertices(roads):
    assert lockstep.shortest_path(roads, 0, 40, workers=2) == networkx.dijkstra_path(roads, 0, 40)
    assert lockstep.shortest_path(roads, 0, 500, workers=2) == []
    assert lockstep.shortest_path([("a", "b"), ("b", "c"), ("c", "d")], "a", "c") == ["a", "b", "c"]
    with pytest.raises(lockstep.UsageError, match="leaves out part of the path"):
        lockstep.sssp(roads, 0, targets=[40], predecessors=True, workers=1).path(40)


def test_a_path_is_empty_only_for_a_vertex_that_was_not_reached(cluster: lockstep.Connection) -> None:
    chain = [(1, 2), (2, 3), (3, 4)]
    with pytest.raises(lockstep.UsageError, match="leaves out 3"):
        cluster.sssp(chain, 1, targets=[1, 2, 4], predecessors=True).path(3)
    assert cluster.sssp(chain, 1, max_distance=0, predecessors=True).path(3) == []
    assert cluster.sssp(chain, 1, stop_at=2, predecessors=True).path(4) == []
    whole = cluster.sssp(chain, 1, predecessors=True)
    for stranger in 9, 3.5, "three", None, 2**70:
        with pytest.raises(lockstep.UsageError, match="is no (vertex|id)"):
            whole.path(stranger)


def test_the_end_of_a_path_may_be_spelt_as_its_source_is(cluster: lockstep.Connection) -> None:
    assert cluster.shortest_path([(1, 2), (2, 3)], "1", "3") == [1, 2, 3]
    assert cluster.shortest_path([("1", "2"), ("2", "3")], 1, 3) == ["1", "2", "3"]
    start, end = uuid.UUID(int=10), uuid.UUID(int=11)
    assert cluster.shortest_path([(start, end)], start.hex, end.hex) == [start.bytes, end.bytes]
    result = cluster.bfs([(start, end)], start.hex, predecessors=True)
    assert result.path(end) == result.path(str(end)) == result.path(end.bytes) == [start.bytes, end.bytes]
