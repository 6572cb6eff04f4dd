"""Ten textbook programs that were written from the README's example alone, and NetworkX's answers."""

import hashlib
import heapq
import math
import random
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from enum import Enum
from typing import NamedTuple

import networkx
import pytest

import lockstep

pytestmark = pytest.mark.interpreted
GRAPH = networkx.karate_club_graph()


@pytest.fixture
def run(cluster):
    return lambda program, graph=GRAPH: cluster.run(program, graph).to_dict()


@lockstep.program
def clustering(v: lockstep.Vertex[float, set[int]], messages):
    mine = set(v.neighbours) - {v.id}
    if v.superstep == 0:
        v.value = 0.0
        v.send_to_neighbours(mine)
    elif len(mine) > 1:
        v.value = sum(len(mine & theirs) for theirs in messages) / (len(mine) * (len(mine) - 1))
    v.vote_to_halt()


class Route(NamedTuple):
    cost: float
    path: list[int]


@lockstep.program(combiner=min)
def routes(v: lockstep.Vertex[Route | None, Route], messages, source: int = 0):
    offers = list(messages)
    if v.superstep == 0 and v.id == source:
        offers.append(Route(0.0, []))
    if offers:
        best = min(offers)
        if v.value is None or best.cost < v.value.cost:
            v.value = Route(best.cost, best.path + [v.id])
            for edge in v.edges:
                v.send(edge.target, Route(best.cost + edge.weight, v.value.path))
    v.vote_to_halt()


class State(Enum):
    UNDECIDED = "undecided"
    IN = "in"
    OUT = "out"


@lockstep.program
def luby(v: lockstep.Vertex[State, tuple[str, float, int]], messages):
    draw = random.Random(f"{v.id}/{v.superstep // 2}").random()
    if v.superstep == 0:
        v.value = State.UNDECIDED
    if v.value is not State.UNDECIDED:
        v.vote_to_halt()
    elif v.superstep % 2 == 0:
        if any(kind == "joined" for kind, _, _ in messages):
            v.value = State.OUT
        else:
            v.send_to_neighbours(("draw", draw, v.id))
    elif all((draw, v.id) <= (other, who) for _, other, who in messages):
        v.value = State.IN
        v.send_to_neighbours(("joined", 0.0, v.id))


@dataclass
class Colouring:
    colour: int | None = None
    taken: dict[int, int] = field(default_factory=dict)


@lockstep.program
def colour(v: lockstep.Vertex[Colouring, tuple[int, int]], messages):
    if v.superstep == 0:
        v.value = Colouring()
    v.value.taken.update(messages)
    if v.value.colour is None and all(n in v.value.taken for n in v.neighbours if n > v.id):
        used = set(v.value.taken.values())
        v.value.colour = next(c for c in range(len(used) + 1) if c not in used)
        v.send_to_neighbours((v.id, v.value.colour))
    v.vote_to_halt()


@lockstep.program
def coreness(v: lockstep.Vertex[tuple[int, dict[int, int]], tuple[int, int]], messages):
    if v.superstep == 0:
        v.value = (v.out_degree, {})
        v.send_to_neighbours((v.id, v.out_degree))
    else:
        core, known = v.value
        known |= dict(messages)
        h = sum(1 for rank, c in enumerate(sorted(known.values(), reverse=True), 1) if c >= rank)
        v.value = (min(h, core), known)
        if h < core:
            v.send_to_neighbours((v.id, h))
    v.vote_to_halt()


@lockstep.program
def landmarks(v: lockstep.Vertex[list[tuple[int, int]], list[tuple[int, int]]], messages, k=3):
    best = defaultdict(lambda: math.inf)
    if v.superstep == 0 and v.id % 10 == 0:
        best[v.id] = 0
    for hops, mark in v.value or []:
        best[mark] = hops
    for message in messages:
        for hops, mark in message:
            best[mark] = min(best[mark], hops + 1)
    nearest = heapq.nsmallest(k, ((hops, mark) for mark, hops in best.items()))
    if nearest != v.value:
        v.value = nearest
        v.send_to_neighbours(nearest)
    v.vote_to_halt()


degrees = lockstep.Sum(Counter)


@lockstep.program
def percentile(v: lockstep.Vertex[float, None], messages):
    if v.superstep == 0:
        v.aggregate(degrees, Counter({v.out_degree: 1}))
    else:
        histogram = v.aggregated(degrees)
        v.value = sum(n for degree, n in histogram.items() if degree < v.out_degree) / histogram.total()
        v.vote_to_halt()


@lockstep.program
def wl_hash(v: lockstep.Vertex[str, str], messages, rounds: int = 3):
    if v.superstep == 0:
        v.value = str(v.out_degree)
    else:
        v.value = hashlib.blake2b((v.value + "".join(sorted(messages))).encode(), digest_size=16).hexdigest()
    if v.superstep < rounds:
        v.send_to_neighbours(v.value)
    else:
        v.vote_to_halt()


@dataclass
class Level:
    waiting: int = 0
    level: int = -1


@lockstep.program
def levels(v: lockstep.Vertex[Level, int], messages):
    match v.superstep:
        case 0:
            v.send_to_neighbours(1)
            return
        case 1:
            v.value.waiting = len(messages)
        case _:
            v.value.waiting -= len(messages)
    if v.value.waiting == 0 and v.value.level < 0:
        v.value.level = v.superstep - 1
        v.send_to_neighbours(1)
    v.vote_to_halt()


@lockstep.program
def opinions(v: lockstep.Vertex[list[float], float], messages):
    if v.superstep == 0:
        v.value = [math.sin(v.id)]
    else:
        v.value.append(statistics.median([v.value[-1], *messages]))
    if v.superstep < 5:
        v.send_to_neighbours(v.value[-1])
    else:
        v.vote_to_halt()


def test_clustering_coefficients(run):
    assert run(clustering) == pytest.approx(networkx.clustering(GRAPH))


def test_routes(run):
    found = run(routes)
    assert {it: found[it]["cost"] for it in GRAPH} == networkx.single_source_dijkstra_path_length(GRAPH, 0)
    assert all(networkx.path_weight(GRAPH, it["path"], "weight") == it["cost"] for it in found.values())


def test_independent_set(run):
    chosen = {vertex for vertex, state in run(luby).items() if state == "IN"}
    assert networkx.is_dominating_set(GRAPH, chosen) and not GRAPH.subgraph(chosen).edges


def test_colouring(run):
    expected = networkx.greedy_color(GRAPH, lambda graph, _: sorted(graph, reverse=True))
    assert {vertex: it["colour"] for vertex, it in run(colour).items()} == expected


def test_core_numbers(run):
    assert {vertex: it["_1"] for vertex, it in run(coreness).items()} == networkx.core_number(GRAPH)


def test_nearest_landmarks(run):
    for vertex, found in run(landmarks).items():
        expected = sorted((networkx.shortest_path_length(GRAPH, it, vertex), it) for it in (0, 10, 20, 30))
        assert [(it["_1"], it["_2"]) for it in found] == expected[:3]


def test_percentiles(run):
    degrees = dict(GRAPH.degree)
    assert run(percentile) == {it: sum(d < degrees[it] for d in degrees.values()) / 34 for it in GRAPH}


@pytest.mark.filterwarnings("ignore:The hashes produced")
def test_weisfeiler_lehman_hashes_part_the_same_vertices(run):
    graph = networkx.balanced_tree(2, 4)
    found, expected = run(wl_hash, graph), networkx.weisfeiler_lehman_subgraph_hashes(graph, iterations=4)
    pairs = {(found[it], expected[it][-1]) for it in graph}
    assert len(pairs) == len(set(found.values())) == len({it for _, it in pairs}) == 5


def test_topological_levels(run):
    graph = networkx.DiGraph(list(GRAPH.edges))
    expected = {it: nth for nth, level in enumerate(networkx.topological_generations(graph)) for it in level}
    assert {vertex: it["level"] for vertex, it in run(levels, graph).items()} == expected


def test_opinions(run):
    history = [{it: math.sin(it) for it in GRAPH}]
    for _ in range(5):
        history.append({it: statistics.median(history[-1][n] for n in [it, *GRAPH[it]]) for it in GRAPH})
    assert run(opinions) == {it: [step[it] for step in history] for it in GRAPH}
