"""An interpreted program finds string ids among the strings that it holds."""

import runpy
from collections import Counter
from dataclasses import dataclass
from typing import NamedTuple

import networkx
import numpy
import pandas
import pyarrow as pa
import pytest
from test_both_ways import HEAD, after_a_loss
from test_interpreter import rows_in, run_file

from lockstep import Array, JobError, Min, Sum, Vertex, VertexId, program

pytestmark = pytest.mark.interpreted
RING = [("a", "b"), ("b", "c"), ("c", "d"), ("d", "a")]
CHOSEN = {"a", "c", "no vertex"}
MANY = {*map(str, range(9000)), *CHOSEN}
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


def test_a_named_vertex_is_the_same_by_whichever_way_its_id_comes(cluster):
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


@pytest.mark.parametrize(
    ("use", "said"),
    [
        (lambda it: it, "is that string, and no number"),
        (lambda it: it * 2, "is that string, and no number"),
        (lambda it: len(it[-1]), "sees a number for each"),
        (lambda it: it == "B".lower(), "'b' is not in the program's code"),
        (lambda it: sum(it in made for made in [set("B".lower())]), "'b' is not in the program's code"),
    ],
)
def test_an_id_is_not_taken_for_what_it_is_not(use, said, cluster):
    @program
    def using(v: Vertex[int, int], messages, use, root="a"):
        v.value = use(v.id)
        v.vote_to_halt()

    with pytest.raises(JobError, match=said):
        cluster.run(using, RING, use=use)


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


def test_named_ids_in_a_bare_dictionary_outlive_a_worker(tmp_path):
    (file := tmp_path / "routing.py").write_text(HEAD + ROUTING)
    graph = networkx.relabel_nodes(networkx.gnm_random_graph(700, 3000, 1, directed=True), "v{}".format)
    found = after_a_loss(runpy.run_path(str(file))["routing"], graph, mark=str(tmp_path / "lost")).to_dict()
    hops = {it: networkx.shortest_path_length(graph, it) for it in ("v0", "v7", "v210")}
    assert found == {vertex: {it: to[vertex] for it, to in hops.items() if vertex in to} for vertex in graph}
