"""A program sees the same messages, edges and parameters whether it is compiled or not, on any workers."""

import math
import random
from typing import NamedTuple

import numpy
import pyarrow as pa
import pytest

import lockstep
from lockstep import Fold, Vertex, VertexId, program

PRIME = 2**61 - 1


@pytest.fixture(scope="module")
def edges():
    """Some targets have many in-edges and some have few, and some edges are duplicates."""
    draw = random.Random(1)
    targets = [draw.randrange(draw.choice([4, 20, 150])) for _ in range(900)]
    return [(draw.randrange(150), target, draw.randint(-9, 9) / 2) for target in targets]


class Note(NamedTuple):
    level: int
    size: float
    sender: VertexId


class Trace(NamedTuple):
    of_messages: int
    of_edges: int


def mix(trace, number):
    """Gives another result for almost any other order of the numbers."""
    code = 77 if math.isnan(number) else int(number * 4) + (math.copysign(1, number) < 0)
    return (trace * 1_000_003 + code) % PRIME


def size_of(vertex):
    return (-2.5, -0.0, 0.0, 1.5, -1.0, math.nan, -math.nan)[vertex.id % 7]


@program()
def numbers(vertex: Vertex[int, float], messages):
    for size in messages:
        vertex.value = mix(vertex.value, size)
    if vertex.superstep == 0:
        vertex.send_to_neighbours(size_of(vertex))
    vertex.vote_to_halt()


@program()
def integers(vertex: Vertex[Trace, int], messages):
    for level in messages:
        vertex.value = Trace(mix(vertex.value.of_messages, level), 0)
    if vertex.superstep == 0:
        vertex.send_to_neighbours(5 - vertex.id % 11)
    vertex.vote_to_halt()


@program()
def records(vertex: Vertex[Trace, Note], messages):
    of_messages, of_edges = vertex.value
    for note in messages:
        of_messages = mix(mix(mix(of_messages, note.level), note.size), note.sender)
    note = Note(1 - vertex.id % 3, size_of(vertex), vertex.id)
    if vertex.superstep < 3:
        vertex.send_to_neighbours(note)
    elif vertex.superstep == 3:
        # By now, sending to the neighbours has made the engine index the edges for its own use.
        for target, weight in vertex.edges:
            of_edges = mix(mix(of_edges, target), weight)
            vertex.send(target, note._replace(size=weight))
    else:
        vertex.vote_to_halt()
    vertex.value = Trace(of_messages, of_edges)


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("traced", [numbers, integers, records], ids=lambda it: it.name)
def test_messages_and_edges_come_in_the_same_order_both_ways(traced, workers, edges, cluster):
    compiled = cluster.run(traced, edges, workers=workers).to_dict()
    values = {id: Trace(**value) if isinstance(value, dict) else value for id, value in compiled.items()}
    assert values == traced.run_uncompiled(edges)


def test_messages_ascend_as_python_sorts_them_and_edges_by_target():
    seen = {}

    @program()
    def listen(vertex: Vertex[int, Note], messages):
        seen[vertex.superstep, vertex.id] = list(messages), [edge.target for edge in vertex.edges]
        if vertex.superstep == 0:
            vertex.send_to_neighbours(Note(-(vertex.id // 2), -vertex.id, vertex.id))
        vertex.vote_to_halt()

    listen.run_uncompiled([(1, 9), (2, 9), (3, 9), (9, 3), (9, 1)])
    assert seen[1, 9] == ([(-1, -3, 3), (-1, -2, 2), (0, -1, 1)], [1, 3])


def count(messages):
    return sum(1 for _ in messages)


def twice(vertex: Vertex[int, int], messages, how: int):
    if vertex.superstep == 0:
        return vertex.send_to_neighbours(1)
    if how == 0:
        vertex.value = sum(messages) + count(messages)
    elif how == 1:
        vertex.value = any(it > 0 for it in messages) + sum(messages)
    else:
        vertex.value = sum(one * other for one in messages for other in messages)
    vertex.vote_to_halt()


@pytest.mark.parametrize("combiner, how", [(None, 0), (None, 1), (None, 2), (sum, 0)])
def test_a_second_pass_over_the_messages_fails_a_compiled_program(combiner, how, cluster):
    greedy, links = program(combiner=combiner)(twice), [(1, 3), (2, 3)]
    assert greedy.run_uncompiled(links, how=how)[3] == (3 if combiner or how == 1 else 4)
    with pytest.raises(lockstep.JobError, match=r"RuntimeError: .* only once.*test_agreement.py, line \d+"):
        cluster.run(greedy, links, how=how)


def test_messages_are_true_only_if_there_are_any():
    @program()
    def hopeful(vertex: Vertex[bool, int], messages):
        vertex.value = bool(messages)
        vertex.send_to_neighbours(0)
        vertex.vote_to_halt()

    assert hopeful.run_uncompiled([(1, 2)]) == {1: False, 2: True}


@pytest.mark.parametrize("merge, route", [(min, "edges"), (max, "id"), (min, "weight"), (max, "aggregator")])
def test_a_nan_that_min_or_max_would_lose_fails_both_ways(merge, route, cluster):
    extreme, route = Fold(float, merge, 0.0), ["edges", "id", "weight", "aggregator"].index(route)

    @program(combiner=merge, along_edge=lambda message, weight: message * weight)
    def careless(vertex: Vertex[float, float], messages):
        if vertex.superstep == 0 and vertex.id == 1:
            vertex.send_to_neighbours((math.nan, 1.0, math.inf, 1.0)[route])
            vertex.send(2, math.nan if route == 1 else 1.0)
            vertex.aggregate(extreme, math.nan if route == 3 else 1.0)
        vertex.vote_to_halt()

    with pytest.raises(ValueError, match="lose a NaN"):
        careless.run_uncompiled([(1, 2, 0.0)])
    with pytest.raises(lockstep.JobError, match="lose a NaN"):
        cluster.run(careless, [(1, 2, 0.0)])


class Cheapest(NamedTuple):
    price: float

    def __gt__(self, other):
        return self.price < other.price


def test_max_keeps_to_the_order_that_a_record_defines():
    assert Fold(Cheapest, max, Cheapest(9.0)).merge(Cheapest(1.0), Cheapest(2.0)) == (1.0,)


@program()
def echo(vertex: Vertex[float, int], messages, source: set[VertexId], factor=1.0, limit: float | None = None):
    vertex.value = factor * (vertex.id in source) if limit is None else limit
    vertex.vote_to_halt()


def test_a_parameter_has_the_same_value_both_ways(cluster):
    given = {"source": numpy.array([2]), "factor": numpy.float32(0.1)}
    expected = {1: 0, 2: float(numpy.float32(0.1))}
    assert (
        cluster.run(echo, [(1, 2)], **given).to_dict() == echo.run_uncompiled([(1, 2)], **given) == expected
    )


@pytest.mark.parametrize(
    "given", [{"factor": None}, {"factor": [2.0]}, {"limit": math.nan}, {"source": {1: 0.5}}]
)
def test_a_parameter_that_would_change_on_its_way_is_refused_both_ways(given, temporary):
    for run in echo.run_uncompiled, lambda edges, **parameters: lockstep.run(echo, edges, **parameters):
        with pytest.raises(lockstep.UsageError, match=next(iter(given))):
            run([(1, 2)], **{"source": 1} | given)


def test_a_source_that_is_declared_as_an_int_is_a_string_id_both_ways(cluster):
    @program()
    def marks(vertex: Vertex[int, int], messages, source: int):
        vertex.value = vertex.id == source
        vertex.vote_to_halt()

    links, expected = [("2", "3"), ("3", "4")], {"2": 1, "3": 0, "4": 0}
    assert cluster.run(marks, links, source=2).to_dict() == marks.run_uncompiled(links, source=2) == expected


class Trip(NamedTuple):
    target: VertexId
    at: int


@program(edge_properties=Trip)
def weighs_trips(vertex: Vertex[float, int], messages):
    vertex.value = sum(edge.weight for edge in vertex.edges) + sum(it.at for it in vertex.edge_properties)
    vertex.vote_to_halt()


@pytest.mark.parametrize(
    "columns",
    [
        {"distance": [4.5], "at": [5]},
        {"cost": [9.0], "Edge_Weight": [4.5], "at": pa.array([5], pa.date32())},
        {"weight": [4.5], "at": pa.array([5], pa.timestamp("us"))},
    ],
)
def test_weights_and_times_are_read_alike_both_ways(columns: dict[str, object], cluster):
    trips = pa.table({"source": [1], "target": [2]} | columns)
    assert cluster.run(weighs_trips, trips).to_dict() == weighs_trips.run_uncompiled(trips) == {1: 9.5, 2: 0}
