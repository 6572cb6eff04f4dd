"""The roles, types and units that a table has in Python are those that its job reads."""

import math
from pathlib import Path
from typing import Any, NamedTuple

import networkx
import numpy
import pandas
import polars
import pyarrow as pa
import pytest
from scipy import sparse

import lockstep
from lockstep import Connection, Vertex, VertexId, program

RING = [(0, 1), (1, 2), (2, 3), (3, 0)]


def shares(cluster: Connection, seeds: Any) -> dict[int, float]:
    ranks = cluster.pagerank(RING, seeds=seeds, damping=0).to_dict()
    return {vertex: round(rank, 6) for vertex, rank in ranks.items() if rank}


@pytest.mark.parametrize(
    "seeds, expected",
    [
        (pandas.DataFrame({"id": [2, 1]}, [0, 3]), {2: 0.5, 1: 0.5}),
        (pandas.Series([2, 1], name="page"), {2: 0.5, 1: 0.5}),
        (pandas.Series([1, 2], name="user"), {2: 0.5, 1: 0.5}),
        (pandas.Series([1, 2], name="accountID"), {2: 0.5, 1: 0.5}),
        *((pandas.Series([1, 2], name=it), {2: 0.5, 1: 0.5}) for it in ("nodes", "uid", "account_id")),
        ([[1, 0.5]], {1: 1}),
        (pandas.Series({2: 3.0, 1: 1.0}), {2: 0.75, 1: 0.25}),
        (pandas.Series([0, 0, 0, 1], name="page").value_counts(), {0: 0.75, 1: 0.25}),
        (pandas.DataFrame({"weight": [3, 1]}, [2, 1]), {2: 0.75, 1: 0.25}),
    ],
)
def test_an_index_of_seeds_holds_their_ids_or_nothing(seeds: Any, expected: Any, cluster: Connection) -> None:
    assert shares(cluster, seeds) == expected


@pytest.mark.parametrize(
    "seeds",
    [
        pandas.Series({0: 3, 1: 1}),
        pandas.Series({2: 3, 1: 1}),
        pandas.Series({0: 1, 1: 2, 2: 2, 3: 1}),
        pandas.Series({0: 1, 1: 2, 2: 2, 3: 1}, name="degree"),
        *(pandas.Series({0: 3, 1: 1}, name=name) for name in ("clicks", "paid", "user_count", "likes")),
        *(pandas.Series({0: 2, 1: 1, 2: 1}, name=name) for name in ("visits_per_page", "likes_by_user", 0)),
        *(pandas.Series([3, 1], name=name) for name in ("account", "bid", "clicks_per_id", 0)),
        pandas.Series([3, 1], index=[0, 1]),
        pandas.Series([3, 3, 1]).drop_duplicates(),
        pandas.Series([0, 0, 1]).value_counts(),
        *(pandas.Series([3, 1], name=name).rename_axis("row") for name in ("id", "user_id")),
        pandas.DataFrame({"weight": [3, 1]}),
        pandas.DataFrame({"value": [3, 1]}, [0, 2]),
        numpy.where([False, True, True]),
    ],
)
def test_seeds_that_could_be_ids_or_weights_are_refused(seeds: Any, cluster: Connection) -> None:
    with pytest.raises(lockstep.UsageError, match="could"):
        shares(cluster, seeds)


def test_without_edges_the_other_tables_say_what_ids_are(cluster: Connection) -> None:
    assert cluster.wcc([], initial={"a": "a", "b": "a"}).to_dict() == {"a": "a", "b": "a"}
    assert cluster.wcc([], vertices=[b"a"]).to_dict() == {b"a": b"a"}


def test_the_storage_of_an_unknown_type_is_no_id(cluster: Connection) -> None:
    wide = pa.array([bytes(16)], pa.opaque(pa.binary(16), "hugeint", "DuckDB"))
    objects = polars.DataFrame({"src": [1], "dst": [2], "a": [object()], "b": [object()]})
    assert cluster.wcc(objects).to_dict() == {1: 1, 2: 1}
    for edges in objects, pa.table({"a": wide, "b": wide}):
        with pytest.raises(lockstep.UsageError, match="cast them"):
            cluster.wcc(edges, columns=["a", "b"])


def test_a_chosen_name_may_hold_commas_and_quotes(cluster: Connection) -> None:
    roads = {'"a"': [1], "b,": [2], "round(km, 1)": [2.5]}
    more = {"vertices": roads, "vertex_column": ["b,"], "seeds": roads, "seed_columns": ['"a"']}
    assert cluster.sssp(roads, columns=list(roads), **more).to_dict() == {1: 0, 2: 2.5}


def test_a_narrow_weight_meets_the_threshold_that_it_was_written_as(cluster: Connection) -> None:
    weight = numpy.float32(0.7)
    matrix = sparse.coo_array(([weight], ([0], [1])), shape=(2, 2))
    for edges in [(0, 1, weight)], matrix, networkx.DiGraph([(0, 1, {"weight": weight})]):
        assert cluster.wcc(edges, min_weight=0.7).to_dict() == {0: 0, 1: 0}


class Leg(NamedTuple):
    target: VertexId
    length: float


@program(edge_properties=Leg)
def lengths(vertex: Vertex[float, float], messages):
    vertex.value = sum(leg.length for leg in vertex.edge_properties)
    vertex.vote_to_halt()


def legs(length: Any) -> dict[str, Any]:
    return {"source": [1, 2], "target": [2, 1], "length": length}


@pytest.fixture(scope="module")
def compiled(tmp_path_factory: pytest.TempPathFactory) -> Path:
    lengths.compile(file := tmp_path_factory.mktemp("program") / "lengths.so")
    return file


@pytest.mark.parametrize(
    "kind", [pa.timestamp("s", "CET"), pa.time32("s"), pa.date64(), pa.duration("s")], ids=str
)
def test_a_time_arrives_in_its_own_unit(kind: pa.DataType, compiled: Path, cluster: Connection) -> None:
    count = 86_400_000 if kind == pa.date64() else 7
    edges = legs(pa.array([count, 0], kind))
    assert cluster.run(compiled, edges).to_dict() == lengths.run_uncompiled(edges) == {1: count, 2: 0}


@pytest.mark.parametrize("kind", ["Float64", "double[pyarrow]", "object", "timedelta64[s]"])
def test_a_null_property_fails_the_job(kind: str, compiled: Path, cluster: Connection) -> None:
    edges = legs(pandas.Series([1, None], dtype=kind))
    with pytest.raises(lockstep.JobError, match="a property is null"):
        cluster.run(compiled, edges)
    with pytest.raises(lockstep.UsageError):
        lengths.run_uncompiled(edges)


@pytest.mark.parametrize("kind", ["float32", "object"])
def test_a_property_may_be_nan(kind: str) -> None:
    edges = legs(pandas.Series([1, math.nan], dtype=kind))
    assert math.isnan(lengths.run_uncompiled(edges, columns="source,target")[2])


class Claim(NamedTuple):
    target: VertexId
    source: int


class Person(NamedTuple):
    id: int


@pytest.mark.parametrize("declared", [{"edge_properties": Claim}, {"vertex_properties": Person}])
def test_an_attribute_never_takes_the_place_of_the_nodes(declared: dict[str, Any]) -> None:
    @program(**declared)
    def idle(vertex: Vertex[int, int], messages):
        vertex.vote_to_halt()

    graph = networkx.DiGraph([(1, 2, {"source": 7})])
    graph.add_nodes_from([(1, {"id": 8}), (2, {"id": 9})])
    with pytest.raises(lockstep.UsageError, match="rename the attribute"):
        idle.run_uncompiled(graph)


def test_attributes_that_are_named_like_ends_do_no_harm(cluster: Connection) -> None:
    graph = networkx.DiGraph([(1, 2, {"from": 1990, "to": 1999})])
    assert cluster.wcc(graph).to_dict() == {1: 1, 2: 1}


def test_a_view_is_refused_if_its_directions_differ_in_what_the_job_reads(cluster: Connection) -> None:
    view = networkx.to_undirected(networkx.DiGraph([(1, 2, {"weight": 1}), (2, 1, {"weight": 5})]))
    assert cluster.wcc(view).to_dict() == {1: 1, 2: 1}
    with pytest.raises(lockstep.UsageError, match="differ from those that lead back"):
        cluster.sssp(view, 2)
    with pytest.raises(lockstep.UsageError, match="leads only from 2 to 1"):
        cluster.wcc(networkx.subgraph_view(view, filter_edge=lambda u, v: u > v))


def test_a_number_is_no_initial_vertex_among_strings() -> None:
    @program()
    def parent(vertex: Vertex[VertexId, int], messages):
        vertex.value = vertex.id if vertex.initial is None else vertex.initial
        vertex.vote_to_halt()

    with pytest.raises(lockstep.UsageError, match="only numbers"):
        parent.run_uncompiled([("a", "b")], initial={"a": 1})


def test_a_digest_does_not_lose_its_last_zeros(cluster: Connection) -> None:
    digests = [bytes(range(16)), bytes(range(15, -1, -1))]
    edges = numpy.array([digests])
    with pytest.raises(lockstep.UsageError, match='view."V16"'):
        cluster.wcc(edges)
    assert cluster.wcc(edges.view("V16")).to_dict().keys() == {*digests}
    assert cluster.wcc(numpy.array([[b"a", b"caf\xe9"]])).to_dict().keys() == {b"a", b"caf\xe9"}


def test_a_sign_of_an_incomplete_input_is_a_warning(cluster: Connection, tmp_path: Path) -> None:
    (file := tmp_path / "edges.csv").write_text("src,dst\n110,111\n111,11")
    with pytest.warns(UserWarning, match="cut short"):
        cluster.wcc(file)


def test_a_property_does_not_pass_for_the_ids_of_its_vertices(cluster: Connection) -> None:
    class Person(NamedTuple):
        age: int

    @program(vertex_properties=Person)
    def ages(vertex: Vertex[int, int], messages):
        vertex.value = 0 if vertex.properties is None else vertex.properties.age
        vertex.vote_to_halt()

    with pytest.raises(lockstep.JobError, match="is a property"):
        cluster.run(ages, RING, vertices=pandas.DataFrame({"age": [3, 2, 1, 0]}))
