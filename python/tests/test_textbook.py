"""Programs as a user writes them who has not read what can be compiled."""

import math
import random
from collections import Counter
from dataclasses import dataclass, replace
from enum import Enum, auto

import networkx
import numpy
import pytest

from lockstep import Broadcast, Fold, Master, Min, Sum, Vertex, VertexId, program

pytestmark = pytest.mark.interpreted
GRAPH = networkx.karate_club_graph()
EDGES = list(GRAPH.edges)


class State(Enum):
    UNDECIDED = auto()
    IN = auto()
    OUT = auto()


@dataclass
class Candidate:
    state: State = State.UNDECIDED
    ticket: float = 0.0


@dataclass(frozen=True)
class Ticket:
    number: float


@dataclass(frozen=True)
class Joined:
    who: VertexId


def test_lubys_independent_set_with_two_kinds_of_message(cluster):
    @program(undirected=True)
    def luby(v: Vertex[Candidate, Ticket | Joined], messages):
        if v.value.state != State.UNDECIDED:
            v.vote_to_halt()
        elif any(isinstance(it, Joined) for it in messages):
            v.value = replace(v.value, state=State.OUT)
        elif v.superstep % 2 == 0:
            v.value.ticket = random.random()
            v.send_to_neighbours(Ticket(v.value.ticket))
        elif all(it.number > v.value.ticket for it in messages):
            v.value.state = State.IN
            v.send_to_neighbours(Joined(v.id))

    chosen = {vertex for vertex, it in cluster.run(luby, EDGES).to_dict().items() if it["state"] == "IN"}
    assert networkx.is_dominating_set(GRAPH, chosen) and not GRAPH.subgraph(chosen).edges


def test_a_layer_of_a_neural_network(cluster):
    weights = numpy.random.default_rng(0).normal(size=(4, 4)).astype(numpy.float32)

    @program(undirected=True, combiner=sum)
    def layer(v: Vertex[numpy.ndarray, numpy.ndarray], messages):
        if v.superstep == 0:
            v.send_to_neighbours(numpy.eye(4, dtype=numpy.float32)[v.id % 4])
        else:
            mixed = sum(messages) / v.out_degree @ weights
            v.value = numpy.where(mixed > 0, mixed, 0)
        v.vote_to_halt()

    adjacency, found = networkx.to_numpy_array(GRAPH, weight=None), cluster.run(layer, EDGES).to_dict()
    expected = adjacency @ numpy.eye(4)[numpy.arange(34) % 4] / adjacency.sum(1)[:, None] @ weights
    assert numpy.allclose([found[vertex] for vertex in GRAPH], expected.clip(0), atol=1e-6)


def test_shortest_paths_that_carry_their_vertices(cluster):
    route = tuple[float, list[VertexId]]

    @program(combiner=min)
    def routes(v: Vertex[route, route], messages, source):
        if v.superstep == 0:
            v.value, messages = (math.inf, []), [(0, [])] * (v.id == source)
        for length, path in messages:
            if length < v.value[0]:
                v.value = length, [*path, v.id]
                for target, weight in v.edges:
                    v.send(target, (length + weight, v.value[1]))
        v.vote_to_halt()

    roads = [("a", "b", 1), ("b", "c", 1), ("a", "d", 1), ("d", "c", 3), ("a", "c", 5)]
    assert cluster.run(routes, roads, source="a").to_dict()["c"] == {"_1": 2, "_2": ["a", "b", "c"]}


def test_aggregators_of_any_type_and_a_master_that_prints(cluster, capsys):
    histogram, first = Sum(Counter), Min(str)
    top = Fold(list[int], lambda one, other: sorted(one + other)[-3:], [])

    def report(master: Master):
        print("commonest", master.aggregated(histogram).most_common(1))
        master.end_job()

    @program(undirected=True, master=report)
    def degrees(v: Vertex[int, None], messages):
        v.aggregate(histogram, Counter([v.out_degree]))
        v.aggregate(top, [v.out_degree])
        v.aggregate(first, str(v.out_degree))

    found = cluster.run(degrees, EDGES).aggregators
    assert (found["top"], found["first"]) == ([12, 16, 17], "1")
    assert found["histogram"] == Counter(str(degree) for _, degree in GRAPH.degree)
    assert capsys.readouterr().out == "master step 0: commonest [(2, 11)]\n"


class Greeting:
    def __init__(self, sender):
        self.sender = sender


@dataclass(frozen=True)
class LuckyTicket(Ticket):
    bonus: int


def test_a_message_keeps_its_class(cluster):
    def kinds_of(annotation, sent):
        @program()
        def kinds(v: Vertex[set[str], annotation], messages):
            for message in sent if v.superstep == 0 else ():
                v.send_to_neighbours(message)
            v.value = {type(it).__name__ for it in messages if type(it) in map(type, sent)}
            v.vote_to_halt()

        return cluster.run(kinds, [(1, 2)]).to_dict()[2]

    assert kinds_of(Greeting, [Greeting(1)]) == ["Greeting"]
    mixed = [[1], {1}, 1, True, State.IN, Ticket(1), LuckyTicket(1, 2)]
    union = State | set[int] | list[int] | int | bool | Ticket | LuckyTicket
    assert kinds_of(union, mixed) == sorted(type(it).__name__ for it in mixed)
    assert kinds_of(Ticket, [LuckyTicket(1, 2)]) == ["LuckyTicket"]


def test_all_workers_follow_one_master_step_that_draws(cluster):
    pivot = Broadcast(int)
    sample = Fold(int, lambda a, b: random.choice([a, b]) if a and b else a or b, 0)

    def draw(master: Master):
        master.broadcast(pivot, random.getrandbits(60))
        if master.superstep >= 8 and random.random() < 0.3:
            master.end_job()

    @program(master=draw)
    def listen(v: Vertex[list[tuple[int, int]], int], messages):
        v.value.append((v.aggregated(pivot), v.aggregated(sample)))
        v.aggregate(sample, v.id + 1)

    result = cluster.run(listen, [(nth, nth + 1) for nth in range(999)], workers=2)
    assert all(worker["vertices"] for worker in result.report["workers"])
    assert len(set(map(repr, result.to_dict().values()))) == 1


def test_a_bare_decorator_and_a_bare_function_as_the_combiner(cluster):
    @program
    def degree(v: Vertex[str, int], messages):
        v.value = str(v.out_degree)
        v.vote_to_halt()

    @program(combiner=math.gcd, undirected=True)
    def divisor(v: Vertex[int, int], messages):
        if v.superstep == 0:
            v.send_to_neighbours(6 * v.id)
        v.value = sum(messages)
        v.vote_to_halt()

    assert cluster.run(degree, [(1, 2)]).to_dict() == {1: "1", 2: "0"}
    assert cluster.run(divisor, EDGES).to_dict() == {it: 6 * math.gcd(*GRAPH[it]) for it in GRAPH}
