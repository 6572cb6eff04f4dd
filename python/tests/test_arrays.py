"""Arrays and random numbers on a cluster, and the examples that use them, against NumPy."""

import itertools
import runpy
from collections import Counter
from typing import NamedTuple

import networkx
import numpy
import pytest
from test_programs import example

import lockstep
from lockstep import Array, Broadcast, Fold, Max, Min, Sum, Vertex, VertexId, program


def matrix_of(values):
    return numpy.array([numpy.ravel(values[vertex]) for vertex in sorted(values)])


def test_random_walks_follow_edges_evenly_and_repeat_on_any_workers(cluster):
    graph = networkx.relabel_nodes(
        networkx.gnm_random_graph(300, 900, seed=1, directed=True), "page {}".format
    )
    graph.add_edges_from((f"fan {n}", to) for n in range(2000) for to in ("page 0", "page 1"))
    random_walks = example("random_walks")
    walks = cluster.run(random_walks, graph, seed=7).to_dict()
    for start, walk in walks.items():
        steps = itertools.pairwise(walk)
        assert walk[0] == start and len(walk) == 10
        assert all(graph.has_edge(a, b) or a == b and not graph.out_degree(a) for a, b in steps)
    assert 900 < sum(walks[f"fan {n}"][1] == "page 0" for n in range(2000)) < 1100
    assert cluster.run(random_walks, graph, seed=7, workers=1).to_dict() == walks
    assert {
        it: value.walk.tolist() for it, value in random_walks.run_uncompiled(graph, seed=7).items()
    } == walks
    assert cluster.run(random_walks, graph, seed=8).to_dict() != walks


def test_als_of_rank_16_solves_what_numpy_does(cluster):
    dice = numpy.random.default_rng(1)
    ratings = numpy.zeros((120, 120))
    ratings[::2, 1::2] = dice.integers(1, 6, (60, 60)) * (dice.random((60, 60)) < 0.4)
    edges = [(int(user), int(item), ratings[user, item]) for user, item in numpy.argwhere(ratings)]
    als, ratings = example("als"), ratings + ratings.T
    factors = matrix_of(als.run_uncompiled(edges, sweeps=0))
    for side in 1, 0, 1, 0, 1, 0:
        for vertex in range(side, 120, 2):
            others = factors[ratings[vertex] > 0]
            gram = others.T @ others + 0.1 * numpy.eye(16)
            factors[vertex] = numpy.linalg.solve(gram, factors.T @ ratings[vertex])
    assert matrix_of(cluster.run(als, edges, sweeps=3).to_dict()) == pytest.approx(factors, abs=1e-8)


def test_averaged_features_are_a_product_of_matrices(cluster):
    graph, average = networkx.gnm_random_graph(200, 700, seed=2, directed=True), example("average_features")
    weights = networkx.to_numpy_array(graph).T + numpy.eye(200)
    weights /= weights.sum(axis=1, keepdims=True)
    expected = weights @ weights @ matrix_of(average.run_uncompiled(graph, hops=0, seed=3))
    assert matrix_of(cluster.run(average, graph, seed=3).to_dict()) == pytest.approx(expected, abs=1e-12)
    assert matrix_of(average.run_uncompiled(graph, seed=3)) == pytest.approx(expected, abs=1e-12)


class Seen(NamedTuple):
    least: Array[int, 3]
    grid: Array[float, 2, 2]
    count: int


histogram, greatest, shift = Sum(Array[int, 256]), Max(Array[float, 2]), Broadcast(Array[float, 2])
product = Fold(Array[float, 2], lambda a, b: a * b, [1, 1])


def spread(master):
    master.broadcast(shift, master.aggregated(greatest) * master.aggregated(product))


@program(combiner=Min(Array[int, 3]), master=spread)
def folds(vertex: Vertex[Seen, Array[int, 3]], messages):
    bins, seen = numpy.full(256, 0), vertex.value
    bins[vertex.id % 256] = 1
    vertex.aggregate(histogram, bins)
    vertex.aggregate(greatest, (vertex.id / 2, -1.0 - vertex.id))
    vertex.aggregate(product, [1, 2 if vertex.id < 3 else 1])
    if vertex.superstep == 0:
        vertex.send_to_neighbours([vertex.id, -vertex.id, 7])
    else:
        seen.grid[1] = vertex.aggregated(shift)
        vertex.value = Seen(sum(messages), seen.grid, vertex.aggregated(histogram)[1])
        vertex.vote_to_halt()


def test_arrays_are_folded_item_by_item_and_written_as_lists(cluster):
    edges = [(1, 0), (257, 0), (2, 1)]
    with cluster.run(folds, edges) as result:
        rows = result.to_dict()
    assert rows[0] == {"least": [1, -257, 7], "grid": [0, 0, 128.5, -8], "count": 2}
    assert rows[2]["least"] == [0, 0, 0]
    assert result.aggregators["histogram"] == [1, 2, 1] + [0] * 253
    for vertex, value in folds.run_uncompiled(edges).items():
        assert [numpy.ravel(it).tolist() for it in value] == [
            numpy.ravel(it).tolist() for it in rows[vertex].values()
        ]


def test_the_commonest_label_is_found_with_a_counter(cluster):
    @program(undirected=True)
    def labels(vertex: Vertex[lockstep.VertexId, lockstep.VertexId], messages):
        counts = Counter(messages)
        vertex.value = -max((n, -label) for label, n in counts.items())[1] if counts else vertex.id
        if vertex.superstep < 5:
            vertex.send_to_neighbours(vertex.value)
        vertex.vote_to_halt()

    graph = networkx.gnm_random_graph(500, 3000, seed=3, directed=True)
    assert cluster.run(labels, graph).to_dict() == cluster.cdlp(graph, iterations=5).to_dict()


def assert_agrees(client, compared, edges, **options) -> None:
    expected = {it: numpy.ravel(value).tolist() for it, value in compared.run_uncompiled(edges).items()}
    assert client.run(compared, edges, **options).to_dict() == expected


def test_the_sum_of_no_arrays_is_the_number_zero(cluster):
    @program(combiner=sum)
    def shares(vertex: Vertex[Array[float, 4], Array[float, 4]], messages):
        odds = sum(messages) + 1
        vertex.value = odds / numpy.sum(odds)
        if vertex.superstep == 0:
            vertex.send_to_neighbours(numpy.ones(4))
        vertex.vote_to_halt()

    assert_agrees(cluster, shares, [(1, 2)])


@pytest.mark.filterwarnings("ignore:overflow")
@pytest.mark.parametrize("edges", [[(1, 2), (2**64 - 2, 2**63)], [(-1, 2)]])
def test_an_array_of_ids_is_unsigned_unless_an_id_is_negative(edges: list[tuple[int, int]], cluster):
    @program()
    def gaps(vertex: Vertex[Array[VertexId, 2], int], messages):
        vertex.value = numpy.array([vertex.id, vertex.id + 1])
        ids = vertex.value
        vertex.value = (ids[1], (ids[0] - ids[1]) // 2)
        vertex.vote_to_halt()

    assert_agrees(cluster, gaps, edges)


class Road(NamedTuple):
    target: VertexId
    goods: Array[float, 2]


def normalise(shares):
    shares /= shares.sum()


def test_changes_to_the_arrays_of_edges_last_as_long_as_their_list(cluster):
    @program(edge_properties=Road)
    def trade(vertex: Vertex[Array[float, 2], float], messages):
        roads = vertex.edge_properties
        for road in roads:
            normalise(road.goods)
            roads[-1].goods[1] += 1
        for road in vertex.edge_properties:
            normalise(road.goods)
        vertex.value = sum(it.goods for it in roads) + sum(it.goods for it in vertex.edge_properties)
        vertex.vote_to_halt()

    assert_agrees(cluster, trade, {"source": [1, 1], "target": [2, 3], "goods": [[1, 3], [5, 2]]})


def test_many_large_arrays_need_no_large_stack(temporary):
    (file := temporary / "smooth.py").write_text(
        "import numpy\nfrom lockstep import Array, Vertex, program\n@program()\n"
        "def smooth(vertex: Vertex[Array[float, 64], float], messages):\n"
        "    mix = state = numpy.eye(64) * vertex.id\n"
        + "    state = numpy.minimum(mix @ state @ mix + 0.5 * mix - numpy.outer(state[0], state[1]), 5)\n"
        * 16
        + "    vertex.value = state[63]\n    vertex.vote_to_halt()\n"
    )
    smooth = runpy.run_path(str(file))["smooth"]
    assert_agrees(lockstep.local(threads=2), smooth, [(1, 2), (2, 3), (3, 4)], workers=1)


def test_a_counter_of_an_arrays_items_is_asked_for_a_plain_int(cluster):
    classes = numpy.array([1, 0])

    @program()
    def counts(vertex: Vertex[int, int], messages):
        vertex.value = Counter(classes)[1]
        vertex.vote_to_halt()

    assert cluster.run(counts, [(1, 2)]).to_dict() == {1: 1, 2: 1}


def test_an_item_of_an_array_of_ints_is_sought_in_a_parameters_set(cluster):
    @program()
    def beside(vertex: Vertex[int, int], messages, wanted: set[VertexId]):
        near = numpy.array([vertex.id - 1, vertex.id + 1])
        vertex.value = sum(it in wanted for it in near)
        vertex.vote_to_halt()

    assert cluster.run(beside, [(1, 2), (2, 3)], wanted=[1, 3]).to_dict() == {1: 0, 2: 2, 3: 0}


def test_numpy_takes_the_sum_of_no_arrays_for_an_array(cluster):
    @program(combiner=sum)
    def moments(vertex: Vertex[Array[float, 2, 2], Array[float, 2]], messages):
        total = sum(messages)
        vertex.value = numpy.eye(2) + numpy.outer(total, numpy.array(total)) + numpy.dot(total, total)
        if vertex.superstep == 0:
            vertex.send_to_neighbours(numpy.array([0.5, 3.0]))
        vertex.vote_to_halt()

    assert_agrees(cluster, moments, [(1, 2)])


def test_an_array_of_the_sum_of_no_arrays_stands_for_all_items(cluster):
    @program()
    def add_to_ones(vertex: Vertex[Array[float, 8], Array[float, 8]], messages):
        vertex.value = numpy.array(sum(messages) + 1.0)
        vertex.vote_to_halt()

    assert cluster.run(add_to_ones, [(1, 2)]).to_dict()[1] == [1.0] * 8
