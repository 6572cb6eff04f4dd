"""An interpreted program has a `str` for each string id, and `bytes` for each binary one."""

import json
import logging
import re
import runpy
import uuid
from collections import Counter
from dataclasses import dataclass
from types import MappingProxyType
from typing import NamedTuple

import networkx
import numpy
import pandas
import pyarrow as pa
import pytest
from test_both_ways import HEAD, after_a_loss
from test_interpreter import rows_in, run_file

import lockstep
from lockstep import Array, Broadcast, JobError, Max, Min, Sum, Vertex, VertexId, program

pytestmark = pytest.mark.interpreted
RING = [("a", "b"), ("b", "c"), ("c", "d"), ("d", "a")]
CHOSEN = {"a", "c", "no vertex"}
MANY = {*map(str, range(9000)), *CHOSEN}
KEYS, PROXY = dict.fromkeys(CHOSEN).keys(), MappingProxyType(dict.fromkeys(CHOSEN))
FRAME, ARRAY = pandas.DataFrame(index=[*CHOSEN]), numpy.array([*CHOSEN])


@dataclass
class Choice:
    names: list[str]

    def __call__(self, id: str) -> bool:
        return id in set(self.names)


LOOK_UPS = {
    "a literal": lambda it: it in {"a", "c"},
    "a list": lambda it: it in ["a", "c"],
    "a comparison": lambda it: it != "b" and it != "d" and (it == "a" or it == "c"),
    "a global": lambda it: it in CHOSEN,
    "a large set": lambda it: it in MANY,
    "a dictionary": lambda it: {"a": True, "c": True}.get(it, False),
    "an intersection": lambda it: bool({it} & CHOSEN),
    "a set of ids": lambda it: "a" in {it} or "c" in {it},
    "an object": Choice(["a", "c"]),
    "a frame": lambda it: it in FRAME.index,
    "an array": lambda it: it in set(ARRAY),
    "a dictionary's keys": lambda it: it in KEYS,
    "a mapping proxy": lambda it: it in PROXY,
    "strings that the call makes": lambda it: it in set("A,C".lower().split(",")),
    "its text": lambda it: f"{it}{it.upper()}" in "aAcC",
    "its JSON": lambda it: json.dumps([it]) in ('["a"]', '["c"]'),
    "NumPy's strings": lambda it: bool(numpy.isin(numpy.array([it]), ARRAY)[0]),
    "its truth and its class": lambda it: bool(it) and type(it) is str and it in CHOSEN,
}


@program
def finding(v: Vertex[list[bool], VertexId], messages, is_chosen):
    if v.superstep == 0:
        v.value = [is_chosen(v.id), is_chosen(v.edges[0].target)]
        v.send_to_neighbours(v.id)
    else:
        v.value.append(is_chosen(messages[0]))
    v.vote_to_halt()


@pytest.mark.parametrize("name", LOOK_UPS)
def test_an_id_is_found_where_its_string_would_be(name, cluster):
    expected = {it: [it in CHOSEN, it not in CHOSEN, it not in CHOSEN] for it, _ in RING}
    assert cluster.run(finding, RING, is_chosen=LOOK_UPS[name]).to_dict() == expected
    assert finding.run_uncompiled(RING, is_chosen=LOOK_UPS[name]) == expected


def test_an_option_of_strings_names_vertices(tmp_path):
    source = "@program\ndef own(v: Vertex[int, int], messages, among: set[str], source: str = '2'):\n"
    source += "    v.value = (v.id in among) + 2 * (v.id == source)\n    v.vote_to_halt()\n"
    done = run_file(tmp_path, source, "--ids", "string", "--among", "3,4")
    assert rows_in(tmp_path) == ["1\t0", "2\t2", "3\t1"], done.stderr


class Road(NamedTuple):
    target: VertexId
    lanes: int


class Known(NamedTuple):
    pair: Array[VertexId, 2]
    as_text: str
    untyped: list


def test_a_vertex_is_the_same_by_whichever_way_its_id_comes(cluster):
    least, counts = Min(VertexId), Sum(Counter[str])

    @program(edge_properties=Road)
    def ways(v: Vertex[Known, tuple], messages, one: VertexId, some: set[VertexId], more: list[VertexId]):
        if v.superstep == 0:
            v.value = Known(numpy.array([v.id, *v.neighbours], object), v.id, [v.id])
            assert {v.value.as_text, v.value.pair[0]} == {v.id}
            v.aggregate(least, v.id)
            v.aggregate(counts, Counter(["a", v.id]))
            v.request("a")
            v.send_to_neighbours((v.id,))
            return
        found = {one, *some, *more, v.aggregated(least), v.response.as_text, *v.response.untyped}
        assert found | {v.response.pair[0]} == {"a"}
        assert {v.edge_properties[0].target, v.value.pair[1]} == {*v.neighbours}
        assert (messages[0][0] in {"a"}) == (v.id == "b")
        v.aggregate(counts, v.aggregated(counts))
        assert sorted(v.aggregated(counts))[:2] == ["a", "b"]
        v.vote_to_halt()

    edges = pa.table({"source": [*"abcd"], "target": [*"bcda"], "weight": [1] * 4, "lanes": [1] * 4})
    result = cluster.run(ways, edges, one="a", some={"a"}, more=["a"])
    assert result.to_dict() == {it: {"pair": [it, to], "as_text": it, "untyped": [it]} for it, to in RING}
    assert result.aggregators["counts"] == {"a": 20, "b": 4, "c": 4, "d": 4}


def test_binary_ids_are_their_bytes_in_calls_parameters_and_the_output(cluster):
    low, high = b"\0\xff", b"\xfe"
    least = Min(VertexId)

    @program(combiner=max)
    def binary(
        v: Vertex[tuple[VertexId, int, bool], VertexId], messages, sizes, one: VertexId, more: list[VertexId]
    ):
        v.value = max([v.id, *messages]), sizes[v.id], [one, *v.neighbours] == more
        v.aggregate(least, v.id)
        if v.superstep == 0:
            return v.send(bytes([254]), b"\xfe")
        v.vote_to_halt()

    # An option has a binary id in hexadecimal, so a parameter may too.
    given = {"sizes": {low: 2, high: 1}, "one": low, "more": [low.hex(), high]}
    assert binary.run_uncompiled([(low, high)], **given) == {low: (low, 2, True), high: (high, 1, False)}
    result = cluster.run(binary, [(low, high)], **given)
    assert {id: tuple(it.values()) for id, it in result.to_dict().items()} == {
        low: (low, 2, True),
        high: (high, 1, False),
    }
    assert result.aggregators == {"least": low.hex()}


def test_uuids_are_binary_ids_in_an_uncompiled_run_too(cluster):
    @program
    def marking(v: Vertex[bool, int], messages, one: VertexId):
        v.value = v.id == one and type(one) is bytes
        v.vote_to_halt()

    a, b = uuid.UUID(int=1), uuid.UUID(int=2**127)
    edges = pa.table({"source": pa.array([a.bytes], pa.uuid()), "target": pa.array([b.bytes], pa.uuid())})
    expected = {a.bytes: False, b.bytes: True}
    assert marking.run_uncompiled(edges, one=b) == cluster.run(marking, edges, one=b).to_dict() == expected


def test_a_report_keeps_a_string_id_apart_from_the_number_that_it_spells(cluster):
    counts = Sum(Counter)

    @program
    def counting(v: Vertex[int, int], messages):
        v.aggregate(counts, {v.id: 1, int(v.id): 2})
        v.vote_to_halt()

    assert cluster.run(counting, [("1", "1")]).aggregators == {"counts": {"'1'": 1, "1": 2}}


def test_a_call_prints_the_strings(cluster, capsys):
    @program
    def showing(v: Vertex[None, VertexId], messages):
        for sender in messages:
            print(v.id, f"heard {sender}")
            logging.warning("from %s", sender)
        v.send_to_neighbours(v.id)
        v.vote_to_halt()

    cluster.run(showing, [("a", "b")])
    lines = "b heard a", "WARNING:root:from a"
    assert capsys.readouterr().out.splitlines() == [f"superstep 1, vertex 'b': {it}" for it in lines]


def test_a_report_has_the_strings_in_aggregators_of_any_type(cluster):
    counts, seen, nobody = Sum(Counter), Sum(set), Max(VertexId)
    distances, word, chosen = Sum(dict[VertexId, float]), Max(str), Broadcast(VertexId)

    @program
    def reporting(v: Vertex[bool, int], messages):
        v.aggregate(counts, Counter([v.id]))
        v.aggregate(seen, {v.id} - {"b"})
        v.aggregate(distances, {v.id: float("inf")})
        v.aggregate(word, "inf")
        v.value = v.aggregated(nobody) == v.aggregated(chosen) == ""
        v.vote_to_halt()

    result = cluster.run(reporting, [("a", "b")])
    assert result.to_dict() == {"a": True, "b": True}
    assert result.aggregators == {
        **{"counts": {"a": 1, "b": 1}, "seen": "{'a'}", "nobody": None, "chosen": None},
        **{"distances": dict.fromkeys("ab", float("inf")), "word": "inf"},
    }


@pytest.mark.parametrize(
    ("use", "said"),
    [
        (lambda v: v.send(v.id + "!", v.id), 'sent a message to ".!", which is not a vertex'),
        (lambda v: v.send(0, v.id), "sent a message to the number 0, which is not a vertex"),
        (lambda v: v.request("z"), 'requested "z", which is not a vertex'),
        (lambda v: v.add_edge("z"), 'added an edge to "z", which is not a vertex'),
        (lambda v: v.send(v.id, "z"), 'its message is declared a VertexId, but "z" is no vertex'),
        (lambda v: setattr(v, "value", ("z", 0)), 'declared a VertexId, but "z" is no vertex'),
        (lambda v: setattr(v, "value", (1, 0)), "declared a VertexId, but the number 1 is no vertex"),
        (lambda v: setattr(v, "value", (v.id, v.id)), "a string id is no number, so declare it a VertexId"),
    ],
)
def test_what_is_no_vertex_is_not_taken_for_one(use, said, cluster):
    @program
    def using(v: Vertex[tuple[VertexId, int], VertexId], messages, use):
        use(v)
        v.vote_to_halt()

    with pytest.raises(JobError, match=said):
        cluster.run(using, RING, use=use, max_supersteps=2)


def test_a_program_that_drops_unknown_ids_drops_unknown_strings(cluster):
    @program(drops_unknown_ids=True)
    def climbing(v: Vertex[list[str], str], messages):
        v.value = [*messages, *(["answered"] if v.response is not None else [])]
        if v.superstep == 0:
            v.send(v.id.rpartition("/")[0], v.id)
            return v.request(v.id + "/c")
        v.vote_to_halt()

    edges, expected = (
        [("x/a", "x/a/b"), ("x/a", "x/a/c")],
        {"x/a": ["x/a/b", "x/a/c", "answered"], "x/a/b": [], "x/a/c": []},
    )
    assert cluster.run(climbing, edges).to_dict() == climbing.run_uncompiled(edges) == expected


@program
def listing(v: Vertex[str, int], messages):
    v.value = json.dumps([v.id, v.neighbours, [it.source for it in v.in_edges]])
    v.vote_to_halt()


def test_prepared_graphs_and_subgraphs_have_their_strings(cluster, tmp_path):
    graph = networkx.relabel_nodes(
        networkx.gnm_random_graph(3000, 9000, 1, directed=True), lambda it: f"{it**9}é"
    )
    prepared, kept = cluster.prepare(graph, tmp_path / "graph"), [*graph][::2]
    for edges, options, part in [
        (prepared, {}, graph),
        (prepared, {"within": kept}, graph.subgraph(kept)),
        (graph, {"without": kept, "reverse": True}, graph.subgraph({*graph} - {*kept}).reverse()),
    ]:
        found = {id: json.loads(it) for id, it in cluster.run(listing, edges, **options).to_dict().items()}
        assert found == {it: [it, sorted(part.succ[it]), sorted(part.pred[it])] for it in part}


def test_strings_that_fit_no_worker_are_refused_with_advice_that_serves(tmp_path):
    @program
    def measuring(v: Vertex[int, int], messages):
        v.value = len(v.id)
        v.vote_to_halt()

    letters = numpy.random.default_rng(1).integers(97, 123, (100_000, 1000), numpy.uint8)
    ids = pa.array(letters.view("S1000").ravel()).cast(pa.string())
    graph = lockstep.local(threads=1).prepare(
        pa.table({"src": ids[::2], "dst": ids[1::2]}), tmp_path / "graph", workers=4
    )
    with pytest.raises(
        JobError, match="all string ids on each worker.*more workers will not help"
    ) as refusal:
        lockstep.local(threads=1, memory="160MiB").run(measuring, graph, workers=4)
    advised = int(re.search(r"--memory (\d+)MiB", str(refusal.value))[1])
    result = lockstep.local(threads=1, memory=f"{advised}MiB").run(measuring, graph, workers=4)
    assert result.to_arrow()["value"].to_pylist() == [1000] * len(ids)
    assert all(it["peak_memory_bytes"] <= advised << 20 for it in result.report["workers"])


ROUTING = """
GATEWAYS = {"v0", "v7", "v210", "nowhere"}

@program
def routing(v: Vertex[dict, dict], messages, mark: str):
    if v.superstep == 3:
        lose_a_worker(mark)
    offers = [{v.id: 0}] if v.superstep == 0 and v.id in GATEWAYS else messages
    if new := {it: hops for offer in offers for it, hops in offer.items() if it not in v.value}:
        v.value |= new
        v.send_to_neighbours({it: hops + 1 for it, hops in new.items()})
    v.vote_to_halt()
"""


def test_ids_in_a_bare_dictionary_outlive_a_worker(tmp_path):
    (file := tmp_path / "routing.py").write_text(HEAD + ROUTING)
    graph = networkx.relabel_nodes(networkx.gnm_random_graph(700, 3000, 1, directed=True), "v{}".format)
    found = after_a_loss(runpy.run_path(str(file))["routing"], graph, mark=str(tmp_path / "lost")).to_dict()
    hops = {it: networkx.shortest_path_length(graph, it) for it in ("v0", "v7", "v210")}
    assert found == {vertex: {it: to[vertex] for it, to in hops.items() if vertex in to} for vertex in graph}
