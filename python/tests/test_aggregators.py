"""A result has each aggregator whole, under its own name, and with the user's own ids."""

from typing import NamedTuple

import numpy

from lockstep import Array, Broadcast, Max, Min, Sum, Vertex, VertexId, program


def edge_counter():
    total = Sum(int)
    return lambda vertex: vertex.aggregate(total, vertex.out_degree)


def test_aggregators_of_one_name_are_both_reported(cluster):
    total, count_edges = Sum(int), edge_counter()

    @program()
    def census(vertex: Vertex[int, int], messages):
        count_edges(vertex)
        vertex.aggregate(total, vertex.id)
        vertex.vote_to_halt()

    assert cluster.run(census, [(100, 200), (200, 300)]).aggregators == {"total": 600, "total (2)": 2}


def test_the_largest_aggregator_is_reported_whole(cluster):
    longest, grid = -1.2345678901234567e-300, Sum(Array[float, 64, 64])

    @program()
    def fills(vertex: Vertex[int, int], messages):
        vertex.aggregate(grid, numpy.full((64, 64), longest))
        vertex.vote_to_halt()

    assert cluster.run(fills, [(1, 1)]).aggregators == {"grid": [longest] * 4096}


class Hub(NamedTuple):
    degree: int
    vertex: VertexId
    has_edges: bool


largest, ends, unused = Max(Hub), Min(Array[VertexId, 2]), Min(VertexId)


@program()
def find_hub(vertex: Vertex[int, int], messages):
    vertex.aggregate(largest, Hub(vertex.out_degree, vertex.id, vertex.out_degree > 0))
    for edge in vertex.edges:
        vertex.aggregate(ends, (vertex.id, edge.target))
    vertex.aggregated(unused)
    vertex.vote_to_halt()


def test_ids_in_aggregators_are_the_users_strings(cluster):
    found = cluster.run(find_hub, [("7", str(target)) for target in range(10, 500)]).aggregators
    assert found.pop("largest.has_edges") is True
    assert found == {"largest.degree": 490, "largest.vertex": "7", "ends": ["7", "10"], "unused": None}


def test_an_id_that_is_spelt_as_infinity_stays_a_string(cluster):
    assert cluster.run(find_hub, [("inf", "sup")]).aggregators["largest.vertex"] == "inf"


def test_an_aggregator_that_was_given_nothing_names_no_vertex(cluster):
    nobody, first, chosen, unset = Max(Hub), Max(VertexId), Broadcast(VertexId), Broadcast(VertexId)
    copied = Broadcast(VertexId)

    def choose(master):
        if master.superstep < 2:
            master.broadcast(copied, master.aggregated(unset))
            master.broadcast(chosen, master.aggregated(first))

    @program(master=choose)
    def only_the_first(vertex: Vertex[int, int], messages):
        vertex.aggregated(nobody)
        if vertex.out_degree:
            vertex.aggregate(first, vertex.id)
        if vertex.superstep == 4:
            vertex.vote_to_halt()

    found = cluster.run(only_the_first, [("a", "b")]).aggregators
    assert [found[it] for it in ("nobody.vertex", "first", "chosen", "unset")] == [None, "a", "a", None]
    assert found["copied"] in (None, "")
