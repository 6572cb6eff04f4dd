"""Programs give the same answer on a cluster as uncompiled, and the examples the answer of NetworkX."""

import dataclasses
import itertools
import random
import runpy
from pathlib import Path
from typing import NamedTuple

import networkx
import pytest

import lockstep
from lockstep import Broadcast, Fold, Max, Min, Sum, Vertex, VertexId, program

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"


def example(name):
    return runpy.run_path(str(EXAMPLES / f"{name}.py"))[name]


@pytest.fixture(scope="module")
def graph():
    """Its ids are near 2**64, where a float cannot tell them apart."""
    draw = random.Random(1)
    ids = [2**64 - 1 - nth for nth in range(120)]
    pairs = {tuple(sorted(draw.sample(ids[: draw.choice([15, 120])], 2))) for _ in range(170)}
    return networkx.DiGraph(
        (*draw.sample(pair, 2), {"weight": draw.randint(1, 9) / 4}) for pair in sorted(pairs)
    )


@pytest.fixture
def both(cluster, graph):
    """Runs a program both ways, and gives the values if they agree."""

    def run(program, edges=None, **parameters):
        edges = edges or list(graph.edges(data="weight"))
        plain = program.run_uncompiled(edges, **parameters)
        compiled = cluster.run(program, edges, **parameters).to_dict()
        if record := program.value.record:
            assert {vertex: record(**fields) for vertex, fields in compiled.items()} == plain
        else:
            assert compiled == (
                pytest.approx(plain, rel=1e-12) if isinstance(program.value_type.zero(), float) else plain
            )
        return plain

    return run


def test_pagerank(both, graph):
    expected = networkx.pagerank(graph, alpha=0.7, tol=1e-14, weight=None)
    assert both(example("pagerank"), damping=0.7, tolerance=1e-12) == pytest.approx(expected)
    assert len((EXAMPLES / "pagerank.py").read_text().splitlines()) <= 20


def test_sssp(both, graph):
    sources = set(list(graph)[::20])
    reached = networkx.multi_source_dijkstra_path_length(graph, sources)
    assert both(example("sssp"), source=sources) == dict.fromkeys(graph, float("inf")) | reached


def test_wcc(both, graph):
    parts = networkx.weakly_connected_components(graph)
    assert both(example("wcc")) == {vertex: min(part) for part in parts for vertex in part}


@pytest.mark.parametrize("is_shuffled", [False, True])
def test_wcc_crosses_a_long_path_in_few_supersteps(is_shuffled):
    def at_most_40(master):
        assert master.superstep < 40

    path = random.Random(1).sample(range(1000), 1000) if is_shuffled else range(1000)
    wcc = dataclasses.replace(example("wcc"), master=at_most_40)
    assert set(wcc.run_uncompiled(itertools.pairwise(path)).values()) == {0}


def test_kcore(both, graph):
    cores = {vertex: value.core for vertex, value in both(example("kcore")).items()}
    assert cores == networkx.core_number(graph.to_undirected())


class Offer(NamedTuple):
    weight: float
    sender: VertexId


class Heard(NamedTuple):
    messages: int
    best: VertexId
    heaviest_of_all: VertexId
    mixed: int
    rounds: int


heaviest, mixed, rounds = Max(Offer), Fold(int, lambda a, b: a ^ b, 0), Broadcast(int)


def count_rounds(master, last):
    master.broadcast(rounds, master.aggregated(rounds) + 10)
    if master.superstep == last:
        master.end_job()


def test_records_own_edges_and_a_master_step(both):
    @program(master=count_rounds, drops_unknown_ids=True)
    def offers(vertex: Vertex[Heard, Offer], messages, last: int, backwards=False):
        count, best = vertex.value.messages, Offer(0, 0)
        for offer in messages:
            count, best = count + 1, max(best, offer)
        everyone = vertex.aggregated(heaviest).sender, vertex.aggregated(mixed), vertex.aggregated(rounds)
        vertex.value = Heard(count, best.sender, everyone[0], everyone[1], everyone[2])
        for target, weight in vertex.edges:
            vertex.send(target - backwards, Offer(weight, vertex.id))
            vertex.aggregate(heaviest, Offer(weight, target))
        vertex.send_to_neighbours(Offer(0, 1))
        vertex.send_to_neighbours(Offer(0, 2))
        vertex.aggregate(mixed, vertex.id % 1009)

    assert {value.rounds for value in both(offers, last=3, backwards=True).values()} == {30}


def test_a_record_combiner_and_undirected_loops_and_duplicates(both):
    @program(
        combiner=Min(Offer), undirected=True, along_edge=lambda sent, weight: sent._replace(weight=weight)
    )
    def lightest(vertex: Vertex[Heard, Offer], messages):
        if vertex.superstep == 0:
            vertex.send_to_neighbours(Offer(0, vertex.id))
        best = min(messages, default=Offer(0, 0)).sender
        vertex.value = vertex.value._replace(messages=vertex.out_degree, best=best)
        vertex.vote_to_halt()

    values = both(lightest, [(1, 2, 5.0), (1, 2, 1.0), (3, 3, 2.0), (3, 1, 1.0), (3, 4, -1.0)])
    assert [value.best for value in values.values()] == [2, 1, 4, 3]


def test_initial_values_come_from_a_file(cluster, tmp_path):
    @program()
    def doubled(vertex: Vertex[int, int], messages):
        vertex.value = -1 if vertex.initial is None else 2 * vertex.initial
        vertex.vote_to_halt()

    (file := tmp_path / "initial.tsv").write_text("1\t21\n")
    compiled = cluster.run(doubled, [(1, 2)], initial=file).to_dict()
    assert compiled == doubled.run_uncompiled([(1, 2)], initial={1: 21}) == {1: 42, 2: -1}


def test_a_sum_that_overflows_fails_both_ways(cluster):
    total = Sum(int)

    @program()
    def greedy(vertex: Vertex[int, int], messages):
        vertex.aggregate(total, 2**62)
        vertex.vote_to_halt()

    with pytest.raises(OverflowError, match="in superstep 0, at vertex 2"):
        greedy.run_uncompiled([(1, 2)])
    with pytest.raises(lockstep.JobError, match=r"OverflowError: .* \(test_programs.py, line \d+\)"):
        cluster.run(greedy, [(1, 2)])


def test_parameters_are_checked_before_the_job_both_ways(cluster):
    with pytest.raises(lockstep.UsageError, match="check"):
        example("pagerank").run_uncompiled([(1, 2)], damping=2)
    with pytest.raises(lockstep.UsageError, match="must satisfy `0 <= damping <= 1"):
        cluster.run(example("pagerank"), [(1, 2)], damping=2)


def offer(vertex, edge):
    vertex.send(edge.target, 1)
    return True


def test_a_list_is_built_whole_and_a_set_is_looped_over_in_one_order(both):
    @program(combiner=sum)
    def offers(vertex: Vertex[int, int], messages, source: set[VertexId]):
        vertex.value = sum(messages)
        if vertex.superstep == 0 and any([offer(vertex, edge) for edge in vertex.edges]):
            for id in source:
                vertex.value = 100 * vertex.value + id
        vertex.vote_to_halt()

    assert both(offers, [(1, 2), (1, 3), (1, 8)], source={8, 3}) == {1: 308, 2: 1, 3: 1, 8: 1}


def test_an_exception_while_a_vertex_sends_fails_the_job_with_its_message(store):
    @program(combiner=sum, along_edge=lambda message, weight: message // int(weight))
    def sends(vertex: Vertex[int, int], messages, by_id=False):
        while True:
            vertex.send(2, 2**62) if by_id else vertex.send_to_neighbours(1)

    with lockstep.connect(store) as cluster:
        for by_id, error in (False, "ZeroDivisionError"), (True, "OverflowError"):
            with pytest.raises(lockstep.JobError, match=error):
                cluster.run(sends, [(1, 2, 0.0)], by_id=by_id)


def test_with_string_ids_no_parameter_is_taken_for_a_number_that_a_source_has(store):
    @program()
    def marks(vertex: Vertex[bool, int], messages, source: VertexId, target: VertexId = 0):
        vertex.value = vertex.id == target
        vertex.vote_to_halt()

    with lockstep.connect(store) as cluster:
        with pytest.raises(lockstep.JobError, match="--target has a number for its default"):
            cluster.run(marks, [("-", "0")], source="-")
        assert cluster.run(marks, [("-", "0")], source="-", target="0").to_dict() == {"-": 0, "0": 1}


def test_an_argument_that_may_be_meant_for_a_program_in_a_file_is_not_kept_from_it(tmp_path):
    (file := tmp_path / "echo.py").write_text(
        "import lockstep\n@lockstep.program()\n"
        "def echo(vertex: lockstep.Vertex[bool, int], messages, strict=True):\n"
        "    vertex.value = strict\n    vertex.vote_to_halt()\n"
    )
    with pytest.raises(lockstep.UsageError, match="strict is an option of both"):
        lockstep.run(file, [(1, 2)], strict=False, workers=1)


def test_a_request_that_is_replaced_need_not_be_for_a_vertex(both):
    @program()
    def asks(vertex: Vertex[int, int], messages, last=2):
        if vertex.superstep == 0:
            vertex.value = vertex.id
            vertex.request(7)
            return vertex.request(last)
        vertex.value = vertex.response
        vertex.vote_to_halt()

    assert both(asks, [(1, 2)]) == {1: 2, 2: 2}
    with pytest.raises(LookupError):
        asks.run_uncompiled([(1, 2)], last=9)
