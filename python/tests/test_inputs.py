"""Each Python object is read as the graph that it stands for, or is refused with what to pass instead."""

import math
import random
import sqlite3
from collections import namedtuple
from datetime import timedelta
from decimal import Decimal
from typing import Any

import networkx
import numpy
import pandas
import polars
import pyarrow as pa
import pytest
from scipy import sparse
from scipy.sparse import csgraph

import lockstep
from lockstep import Vertex, program
from lockstep.inputs import column

ENDS = {"src": [1, 1, 3], "dst": [2, 3, 2]}
WITH_NAN = [math.nan, 5.0, 5.0]
ROWS = [(1, 2, 9.0), (1, 3, 2.0), (3, 2, 3.0)]
DISTANCES = {1: 0.0, 2: 5.0, 3: 2.0}
FRAME = pandas.DataFrame(ROWS, columns=["src", "dst", "weight"])
Backwards = namedtuple("Backwards", "weight dst src")


@program()
def total_weight(vertex: Vertex[float, float], messages):
    vertex.value = sum(edge.weight for edge in vertex.edges)
    vertex.vote_to_halt()


@program()
def starts(vertex: Vertex[float, float], messages):
    vertex.value = -1.0 if vertex.initial is None else vertex.initial
    vertex.vote_to_halt()


def frame_with(weights, dtype=None):
    return pandas.DataFrame(ENDS | {"weight": pandas.Series(weights, dtype=dtype)})


WITH_A_NAN = {
    "pandas": frame_with(WITH_NAN),
    "float32": frame_with(WITH_NAN, "float32"),
    "nullable": frame_with(WITH_NAN, "Float64"),
    "objects": frame_with([math.nan, 5, 5], object),
    "category": frame_with(WITH_NAN, "category"),
    "decimals": frame_with([Decimal("NaN"), Decimal(5), Decimal(5)], object),
    "durations": frame_with([None, 5, 5], "timedelta64[s]"),
    "numpy durations": ENDS | {"weight": numpy.array(["NaT", 5, 5], "timedelta64[s]")},
    "listed durations": ENDS | {"weight": list(numpy.array(["NaT", 5, 5], "timedelta64[s]"))},
    "prose in networkx": networkx.DiGraph([(1, 2, {"Length": "5 km"})]),
    "series": ENDS | {"weight": pandas.Series(WITH_NAN)},
    "polars": polars.DataFrame(ENDS | {"weight": WITH_NAN}),
    "tuples": list(zip(*ENDS.values(), WITH_NAN, strict=True)),
    "networkx": networkx.DiGraph([(1, 2, {"weight": math.nan})]),
    "none in networkx": networkx.DiGraph([(1, 2, {"weight": None})]),
    "scipy": sparse.csr_array([[0, 1], [math.nan, 0]]),
}


@pytest.mark.parametrize("kind", WITH_A_NAN)
def test_a_nan_weight_fails_the_job(kind, cluster):
    with pytest.raises(lockstep.JobError, match="NaN is not a number"):
        cluster.sssp(WITH_A_NAN[kind], 1)


@pytest.mark.parametrize("kind, columns", [("tuples", None), ("pandas", "src,dst,weight")])
def test_a_nan_weight_fails_an_uncompiled_run(kind, columns):
    with pytest.raises(lockstep.UsageError, match="not a number"):
        total_weight.run_uncompiled(WITH_A_NAN[kind], columns=columns)


@pytest.mark.parametrize(
    "edges",
    [frame_with([None, 5, 5], "Int64"), pa.table(ENDS | {"weight": [None, 5.0, 5.0]}), [(1, 2), (1, 3, 5.0)]],
)
def test_a_weight_that_is_really_missing_is_1(edges, cluster):
    assert cluster.sssp(edges, 1).to_dict() == {1: 0, 2: 1, 3: 5}


@pytest.mark.parametrize("unit", ["ns", "s"])
def test_durations_are_the_same_weights_in_a_frame_and_in_its_rows(unit, cluster):
    frame = frame_with([900, 200, 300], f"timedelta64[{unit}]")
    rows = list(frame.itertuples(index=False))
    for edges in frame, rows, frame.to_dict("records"), frame.to_dict("list"), frame.astype(object):
        assert cluster.sssp(edges, 1).to_dict() == {1: 0, 2: 500, 3: 200}


@pytest.mark.parametrize("unit", ["s", "ms"])
def test_a_coarse_duration_may_leave_the_fields_of_its_base_class_at_zero(unit: str, cluster: Any) -> None:
    class AsInPandas2(timedelta):
        count: int
        unit: str

        def to_pytimedelta(self) -> timedelta:
            return timedelta(milliseconds=self.count * {"s": 1000, "ms": 1}[self.unit])

    weights = [AsInPandas2() for _ in range(3)]
    for weight, count in zip(weights, [900, 200, 300], strict=True):
        weight.count, weight.unit = count, unit
    assert cluster.sssp(ENDS | {"weight": weights}, 1).to_dict() == {1: 0, 2: 500, 3: 200}


@pytest.mark.parametrize("unit", ["s", "ns"])
@pytest.mark.parametrize("are_objects", [False, True])
def test_durations_are_the_same_weights_as_categories(unit: str, are_objects: bool, cluster: Any) -> None:
    categories = pandas.to_timedelta([900, 200, 300], unit).as_unit(unit)
    weights = pandas.Categorical.from_codes(
        [0, 1, 2], categories.astype(object) if are_objects else categories
    )
    for given in weights, pandas.Series(weights):
        assert cluster.sssp(ENDS | {"weight": given}, 1).to_dict() == {1: 0, 2: 500, 3: 200}


@pytest.mark.parametrize("name", ["weight", "unused"])
def test_arrows_durations_may_be_categories(name: str, cluster: Any) -> None:
    lengths, kind = [900, 200, 300], pa.duration("s")
    durations = pandas.Series(pa.array(lengths, kind), dtype=pandas.ArrowDtype(kind))
    edges = pandas.DataFrame(ENDS | {"weight": lengths, name: durations})
    for given in edges, edges.astype({name: "category"}):
        assert cluster.sssp(given, 1).to_dict() == {1: 0, 2: 500, 3: 200}


def test_durations_of_several_units_are_counted_in_the_finest(cluster):
    weights = [timedelta(seconds=1), pandas.Timedelta(200, "ns"), pandas.Timedelta(3, "us")]
    assert cluster.sssp(ENDS | {"weight": weights}, 1).to_dict() == {1: 0, 2: 3200, 3: 200}


@pytest.mark.parametrize("unit", ["ns", "s"])
def test_a_list_of_arrow_durations_is_counted_in_their_unit(unit, cluster):
    array = pa.array([900, 200, 300], pa.duration(unit))

    class OtherLibrarysArray:
        __arrow_c_array__ = array.__arrow_c_array__

    rows = list(zip(*ENDS.values(), array, strict=True))
    for edges in rows, ENDS | {"weight": list(array)}, ENDS | {"weight": OtherLibrarysArray()}:
        assert cluster.sssp(edges, 1).to_dict() == {1: 0, 2: 500, 3: 200}


@pytest.mark.parametrize("number", [2, 2.5])
def test_a_number_among_durations_is_refused(number, cluster):
    with pytest.raises(lockstep.UsageError, match="both durations and numbers"):
        cluster.sssp([(1, 2, timedelta(seconds=1)), (1, 3, number)], 1)


def database_rows():
    database = sqlite3.connect(":memory:")
    database.row_factory = sqlite3.Row
    FRAME.to_sql("edges", database)
    return database.execute("select dst, src, weight from edges").fetchall()


def cursor_of(selection):
    database = sqlite3.connect(":memory:")
    FRAME.to_sql("edges", database)
    return database.execute(f"select {selection} from edges")


class ForeignFrame:
    """A frame or a Series of a library that imitates pandas, which NumPy can convert and Arrow cannot."""

    def __init__(self, inner):
        self.inner, self.index = inner, inner.index

    def __array__(self, dtype=None, copy=None):
        return self.inner.to_numpy()


class DaskFrame(ForeignFrame):
    def __dask_graph__(self):
        return {}

    def compute(self):
        return self.inner


class SparkRow(tuple):
    __fields__ = ["dst", "src", "weight"]


NAMED = {
    "database rows": database_rows(),
    "dask": DaskFrame(FRAME[["dst", "src", "weight"]]),
    "dask with an index": DaskFrame(FRAME.set_index("src")),
    "spark rows": [SparkRow((dst, src, weight)) for src, dst, weight in ROWS],
    "iterrows": [row for _, row in FRAME[["dst", "src", "weight"]].astype(int).iterrows()],
    "numpy records": list(FRAME[["dst", "src", "weight"]].to_records(index=False)),
    "index that is also a column": FRAME.set_index("src", drop=False),
    "decimal lengths": networkx.DiGraph((*row[:2], {"length": Decimal(row[2])}) for row in ROWS),
    "text lengths": networkx.DiGraph((*row[:2], {"length": str(row[2]), "name": "A1"}) for row in ROWS),
    "named tuples": [Backwards(*reversed(row)) for row in ROWS],
    "records": [{"dst": 2, "src": 3, "weight": 3}, {"src": 1, "weight": 2, "dst": 3}],
    "structured": FRAME[["dst", "src", "weight"]].to_records(index=False),
    "index": FRAME.set_index("src"),
    "two levels": FRAME.groupby(["dst", "src"]).sum(),
    "dictionaries": pa.table({name: pa.array(FRAME[name]).dictionary_encode() for name in FRAME}),
}


@pytest.mark.parametrize("kind", NAMED)
def test_names_decide_wherever_an_object_keeps_them(kind, cluster):
    assert cluster.sssp(NAMED[kind], 1).to_dict() == DISTANCES


def test_the_names_of_a_cursors_columns_decide_unless_numbers_are_given(cluster):
    assert cluster.sssp(cursor_of("dst, src, weight"), 1).to_dict() == DISTANCES
    unknown = "dst as b, weight as km, src as a"
    for columns in ["a", "b", "km"], [2, 0, 1]:
        assert cluster.sssp(cursor_of(unknown), 1, columns=columns).to_dict() == DISTANCES


def test_a_cursor_with_the_same_name_twice_goes_by_position_only_if_it_has_no_other(cluster):
    assert cluster.bfs(cursor_of("src as id, dst as id"), 3).to_dict()[2] == 1
    with pytest.raises(lockstep.UsageError, match=r"same name twice.*columns=\[0, 1\]"):
        cluster.bfs(cursor_of("weight, src as id, dst as id"), 3)


def test_a_cursor_that_a_refused_call_has_read_is_no_graph_without_edges(cluster):
    cursor = cursor_of("src as follower, dst as followee")
    with pytest.raises(lockstep.JobError, match="columns="):
        cluster.pagerank(cursor, vertices=[1, 2, 3])
    with pytest.raises(lockstep.UsageError, match="run the query again"):
        cluster.wcc(cursor, vertices=[1, 2, 3], columns="follower,followee")


def test_a_cursors_names_that_are_numbers_are_still_names(cluster):
    assert cluster.bfs(cursor_of('dst as "1", src as "0"'), 3, columns=["0", "1"]).to_dict()[2] == 1


def test_a_dask_series_with_an_index_of_its_own_is_no_list_of_sources(cluster):
    with pytest.raises(lockstep.UsageError, match="an index of its own"):
        cluster.bfs(ROWS, DaskFrame(pandas.Series([1], [3])))


def test_a_first_row_may_have_one_well_known_name_or_else_needs_columns(cluster):
    assert cluster.bfs([("source", "a"), ("a", "target")], "source").to_dict()["target"] == 2
    assert cluster.bfs([("source", "target")], "source", columns=[0, 1]).to_dict()["target"] == 1


def test_a_key_that_the_first_record_lacks_is_still_read(cluster):
    assert cluster.sssp([{"src": 1, "dst": 2}, {"src": 2, "dst": 3, "weight": 7}], 1).to_dict()[3] == 8


@pytest.mark.parametrize("kind", [str, numpy.dtypes.StringDType()])
def test_the_strings_of_an_array_are_kept_whole(kind, cluster):
    edges = numpy.array([("a\0x", "b"), ("a\0y", "c"), ("d", "e")], kind)
    assert len(set(cluster.wcc(edges).to_dict().values())) == 3


def test_a_column_that_is_an_iterator_is_read_once(cluster):
    ids = [2**63 + 1, 2**63 + 2]
    components = cluster.wcc({"source": iter(ids), "target": reversed(ids)}, vertices=ids)
    assert components.to_dict() == dict.fromkeys(ids, ids[0])


def test_pagerank_follows_an_undirected_self_loop_once_however_the_graph_is_given(cluster, tmp_path):
    graph = networkx.Graph([(1, 1), (1, 2), (2, 3)])
    expected = pytest.approx(networkx.pagerank(graph, alpha=0.5, tol=1e-14), rel=1e-9)
    with pytest.raises(lockstep.UsageError, match="self-loop.*to_directed"):
        cluster.prepare(graph, tmp_path / "graph")
    prepared = cluster.prepare(graph.to_directed(), tmp_path / "graph")
    for edges, options in (graph, {"undirected": True}), (prepared, {}):
        assert cluster.pagerank(edges, damping=0.5, iterations=40, **options).to_dict() == expected


def test_the_advice_for_counting_a_self_loop_twice_keeps_isolated_nodes(cluster, tmp_path):
    graph = networkx.Graph({1: [1, 2], 9: []})
    with pytest.raises(lockstep.UsageError, match="vertices=graph.nodes"):
        cluster.prepare(graph, tmp_path / "graph")
    edges = graph.edges(data="weight")
    prepared = cluster.prepare(edges, tmp_path / "graph", vertices=graph.nodes, undirected=True)
    assert (prepared.report["vertices"], prepared.report["edges"]) == (3, 4)


def test_more_sources_than_a_command_line_holds_are_refused(cluster):
    with pytest.raises(lockstep.UsageError, match="do not fit on a command line"):
        cluster.bfs(ROWS, [f"{id:01000}" for id in range(10_000)])


ADJACENCY = networkx.to_numpy_array(networkx.path_graph(3), dtype=int)
UNCLEAR = {
    "2 x 2": (numpy.array([[0, 1], [1, 0]]), "csr_array.*dict.*columns="),
    "3 x 3": (ADJACENCY, r"csr_array.*columns=\[0, 1, 2\]"),
    "2 x 3": (numpy.array([[0, 1, 2], [1, 2, 0]]), "dict.*columns="),
    "2 x E": (numpy.arange(20).reshape(2, 10), r"source=it\[0\]"),
    "dense": (numpy.ones((6, 6), int), "csr_array"),
    "wide": (numpy.ones((9, 4), int), "4 fields"),
    "lists": (ADJACENCY.tolist(), "csr_array"),
    "two lists": (([0, 1, 2], [1, 2, 0]), r"source=it\[0\]"),
    "two series": ([FRAME.src, FRAME.dst], r"source=it\[0\]"),
    "two arrays": (numpy.nonzero(ADJACENCY), r"source=it\[0\]"),
    "long tuples": ([(0, 1, 2, 3), (1, 2, 3, 0)], "4 fields"),
    "dense frame": (pandas.DataFrame(ADJACENCY, [7, 8, 9], [7, 8, 9]), "from_pandas_adjacency"),
    "2 x E frame": (pandas.DataFrame([[0, 1, 2], [1, 2, 0]]), "2 x 3"),
    "labelled rows": (pandas.DataFrame([[0, 1, 2], [1, 2, 0]], ["src", "dst"]), "2 x 3"),
    "dense polars": (polars.DataFrame(ADJACENCY), "csr_array"),
    "dense frame from a file": (pandas.DataFrame(ADJACENCY).rename(columns=str), "csr_array"),
    "dense polars from pandas": (polars.DataFrame(ADJACENCY, ["0", "1", "2"]), "csr_array"),
    "dense arrow": (pa.Table.from_pandas(pandas.DataFrame(ADJACENCY)), "csr_array"),
    "2 x E polars": (polars.DataFrame(numpy.array([[0, 1, 2], [1, 2, 0]])).lazy(), "2 x 3"),
    "level and column": (FRAME.groupby(["src", "dst"]).agg({"dst": "count"}), "both named 'dst'"),
    "level and column 0": (pandas.DataFrame(ROWS).groupby([0, 1]).size().to_frame(), "both named 0"),
    "some rows with names": ([(1, 2), *database_rows()], "give every row names"),
    "header": ([["Target", "source"], ["a", "b"], ["b", "c"]], r"could be a header.*columns=\[0, 1\]"),
    "header in a frame": (
        pandas.DataFrame([["FromNodeId", "to_id"], ["a", "b"], ["b", "c"]]),
        "could be a header",
    ),
    "another library's frame": (ForeignFrame(pandas.DataFrame(ENDS)[["dst", "src"]]), "convert it to pandas"),
    "masked": (numpy.ma.masked_equal([[1, 2, 0]] * 4, 0), "masked"),
    "neighbours": ({1: [2, 3], 2: [3, 1]}, "networkx.DiGraph"),
    "neighbours from JSON": ({"0": ["1", "2"], "1": ["0", "2"], "2": ["0", "1"]}, "networkx.DiGraph"),
    "numbered neighbours from JSON": ({"1": [2, 3], "2": [3, 1]}, "networkx.DiGraph"),
    "neighbours that are named like columns": ({"v1": ["v2"], "v2": ["v3"]}, "networkx.DiGraph"),
    "neighbours in arrays": ({"v1": numpy.array(["v2"]), "v2": numpy.array(["v3"])}, "networkx.DiGraph"),
    "neighbours in Series": ({"v1": pandas.Series(["v2"]), "v2": pandas.Series(["v3"])}, "networkx.DiGraph"),
    "neighbours in categories": (
        {"v1": polars.Series(["v2"], dtype=polars.Categorical), "v2": polars.Series(["v3"])},
        "networkx.DiGraph",
    ),
    "negative neighbours from JSON": ({"-1": [-2, 3], "-2": [3, -1]}, "networkx.DiGraph"),
    "nested": (FRAME.to_dict(), "networkx.DiGraph"),
    "unaligned": ({"src": FRAME.src, "dst": FRAME.dst[::-1]}, "different indexes"),
    "series": (FRAME.groupby(["src", "dst"]).size(), "reset_index"),
    "tuple nodes": (networkx.grid_2d_graph(3, 3), r"\(0, 0\).*convert_node_labels_to_integers"),
    "mixed nodes": (networkx.Graph([(1, "1")]), "all integers or all strings"),
    "bool nodes": (networkx.Graph([(True, 2)]), "True"),
    "node view": (networkx.grid_2d_graph(3, 3).nodes, "the graph itself"),
    "keys": (networkx.MultiDiGraph([(1, 2), (1, 2)]).edges, "keys"),
    "undirected view": (networkx.path_graph(4).edges, "undirected=True"),
    "not square": (sparse.csr_array(numpy.ones((4, 2))), "block_array"),
    "stored zero": (sparse.coo_array(([0.0, 1.0], ([0, 1], [1, 0]))), "eliminate_zeros"),
    "complex": (sparse.csr_array([[0, 1j], [1, 0]]), "complex"),
}


@pytest.mark.parametrize("kind", UNCLEAR)
def test_what_could_mean_another_graph_is_refused_with_advice(kind, temporary):
    edges, advice = UNCLEAR[kind]
    for run in lockstep.wcc, total_weight.run_uncompiled:
        with pytest.raises(lockstep.UsageError, match=advice):
            run(edges)
    assert not any(temporary.iterdir())


def test_the_advice_on_an_array_gives_each_of_its_meanings(cluster):
    it = numpy.array([[0, 2], [1, 3]])
    assert cluster.bfs(it, 1, columns=[0, 1]).to_dict()[3] == 1
    for columns in [0, 1], ["column_0", "column_1"]:
        assert cluster.bfs(polars.DataFrame(it), 1, columns=columns).to_dict()[3] == 1
    assert cluster.bfs(dict(source=it[0], target=it[1]), 2).to_dict()[3] == 1
    assert cluster.sssp(sparse.csr_array(it), 0).to_dict() == {0: 0, 1: 2}


def test_an_arrow_table_whose_ids_are_only_in_its_metadata_is_refused(cluster):
    people = pa.Table.from_pandas(pandas.DataFrame({"age": [30, 40]}, pandas.RangeIndex(7, 9, name="id")))
    with pytest.raises(lockstep.JobError, match="index .id. only in the"):
        cluster.wcc([(1, 2)], vertices=people)
    assert cluster.wcc([(1, 2)], vertices=people, vertex_column="age").to_dict().keys() == {1, 2, 30, 40}


@pytest.mark.parametrize("kind", [numpy.float16, numpy.float32, numpy.longdouble])
def test_numpys_floats_keep_their_fractions_beside_pythons_numbers(kind):
    for other in 1, 2**24 + 1, 0.1:
        rows = [(1, 2, kind(2.5)), (2, 3, other), (3, 1, None)]
        assert total_weight.run_uncompiled(rows) == {1: 2.5, 2: other, 3: 1}
        weights = pandas.Series([row[2] for row in rows], dtype=object)
        assert column(weights).to_pylist()[:2] == [2.5, other]


def test_a_stream_with_numbered_columns_is_refused_only_if_it_could_be_a_matrix(cluster):
    def stream(rows):
        return pa.Table.from_pandas(pandas.DataFrame(rows)).to_reader(max_chunksize=1)

    with pytest.raises(lockstep.UsageError, match="csr_array"):
        cluster.wcc(stream(ADJACENCY))
    assert cluster.wcc(stream([(id, id + 1, 1) for id in range(9)])).to_dict() == dict.fromkeys(range(10), 0)


def test_an_arrow_table_may_have_binary_metadata(cluster):
    table = pa.table(ENDS).replace_schema_metadata({b"digest": b"\xff"})
    assert cluster.wcc(table).to_dict().keys() == {1, 2, 3}


def test_a_dictionary_may_have_sparks_names_for_the_fields_of_a_tuple(cluster):
    assert cluster.wcc({"_1": [1, 2, 3], "_2": [2, 3, 4]}).to_dict().keys() == {1, 2, 3, 4}


def test_a_named_index_counts_beside_numbered_columns():
    frame = FRAME.set_index("src").set_axis([0, 1], axis=1)
    with pytest.raises(lockstep.UsageError, match=r"from \['0', '1', 'src'\]"):
        total_weight.run_uncompiled(frame)
    assert total_weight.run_uncompiled(frame, columns=["src", 0, 1]) == {1: 11, 2: 0, 3: 3}


def test_an_uncompiled_run_does_not_choose_among_columns():
    with pytest.raises(lockstep.UsageError, match=r"choose `columns` from \['src', 'dst', 'weight'\]"):
        total_weight.run_uncompiled(FRAME)
    assert total_weight.run_uncompiled(FRAME, columns=["dst", "src", "weight"]) == {1: 0, 2: 12, 3: 2}


def random_graph(kind, seed):
    """It has self-loops, isolated nodes and edges without a weight, and parallel edges if its kind can."""
    draw, graph = random.Random(seed), kind()
    nodes = [str(node) if seed % 2 else node for node in draw.sample(range(1000), 30)]
    graph.add_nodes_from(nodes)
    for _ in range(70):
        weight = {"weight": draw.randint(1, 20) / 4} if draw.random() < 0.8 else {}
        graph.add_edge(*draw.choices(nodes[:25], k=2), colour="red", **weight)
    graph.add_edge(nodes[0], nodes[0])
    return graph, nodes[0]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    "kind", [networkx.Graph, networkx.DiGraph, networkx.MultiGraph, networkx.MultiDiGraph]
)
def test_a_networkx_graph_gives_the_answers_of_networkx(kind, seed, cluster):
    graph, source = random_graph(kind, seed)
    reached = networkx.single_source_dijkstra_path_length(graph, source)
    assert cluster.sssp(graph, source).to_dict() == dict.fromkeys(graph, math.inf) | reached
    ranks = cluster.pagerank(graph, weighted=True, damping=0.5, iterations=40).to_dict()
    assert ranks == pytest.approx(networkx.pagerank(graph, alpha=0.5, tol=1e-14), rel=1e-9)
    if isinstance(source, int):
        degrees = graph.out_degree if graph.is_directed() else graph.degree
        assert total_weight.run_uncompiled(graph) == dict(degrees(weight="weight"))


def test_a_networkx_graph_keeps_its_own_direction_vertices_and_attributes(cluster):
    graph = networkx.Graph([(2, 1, {"year": 1999, "km": 2.5})])
    assert cluster.sssp(graph, 1, columns=["source", "target", "km"]).to_dict() == {1: 0, 2: 2.5}
    assert cluster.wcc(networkx.empty_graph(2)).to_dict() == {0: 0, 1: 1}
    for options in {"undirected": False}, {"vertices": [5]}, {"columns": ["source", "target", "miles"]}:
        with pytest.raises(lockstep.UsageError):
            cluster.sssp(graph, 1, **options)


@pytest.mark.parametrize("form", ["coo", "csr", "csc", "lil", "dok", "dia", "bsr"])
def test_a_sparse_matrix_gives_the_answers_of_scipy(form, cluster):
    draw = numpy.random.default_rng(list(form.encode()))
    # Some entries are stored twice, and the last rows are empty.
    entries = draw.integers(1, 9, 90).astype("float32"), draw.integers(0, 20, (2, 90))
    make = sparse.coo_matrix if form in ("csc", "lil") else sparse.coo_array
    matrix = make((entries[0], tuple(entries[1])), shape=(23, 23)).asformat(form)
    stored = matrix.nnz
    distances = cluster.sssp(matrix, 0).to_dict()
    assert matrix.nnz == stored
    assert distances == dict(enumerate(csgraph.dijkstra(matrix.toarray(), indices=0)))


@pytest.mark.parametrize("seed", range(6))
def test_a_random_frame_gives_the_sums_of_pandas(seed, cluster):
    draw = numpy.random.default_rng(seed)
    frame = pandas.DataFrame(draw.integers(1, 30, (80, 4)), columns=["src", "dst", "weight", "year"])
    expected = dict.fromkeys(frame.dst, 0) | frame.groupby("src").weight.sum().to_dict()
    types = ["int64", "uint8", "Int32", "category", "int16[pyarrow]", object]
    frame = frame.astype({name: types[draw.integers(len(types))] for name in frame})
    frame = frame.sample(frac=1, random_state=seed)[list(draw.permutation(frame.columns))]
    frame = frame.set_index(list(frame.columns[: seed % 3])) if seed % 3 else frame
    assert cluster.run(total_weight, frame).to_dict() == expected
    assert total_weight.run_uncompiled(frame, columns=["src", "dst", "weight"]) == expected


VALUES = {2: 0.25, 1: 0.5}
INITIAL = {
    "dictionary": VALUES,
    "pairs": list(VALUES.items()),
    "series": pandas.Series(VALUES),
    "named index": pandas.Series(VALUES, name="score").rename_axis("page"),
}


@pytest.mark.parametrize("kind", INITIAL)
def test_initial_values_are_given_by_id(kind, cluster):
    expected = VALUES | {3: -1}
    assert cluster.run(starts, ROWS, initial=INITIAL[kind]).to_dict() == expected
    assert starts.run_uncompiled(ROWS, initial=INITIAL[kind]) == expected


@pytest.mark.parametrize("vertices", [{7}, range(7, 8), pandas.Index([7]), networkx.empty_graph([7]).nodes])
def test_vertices_are_any_collection_of_ids(vertices, cluster):
    assert cluster.wcc(ROWS, vertices=vertices).to_dict() == {1: 1, 2: 1, 3: 1, 7: 7}


@pytest.mark.parametrize(
    "options, advice",
    [
        ({"vertices": pandas.Series({7: 30, 8: 41})}, "it.index"),
        ({"vertices": {7: [30], 8: [41]}}, r"list\(it\)"),
        ({"vertices": [(0, 1), (0, 2)]}, "vertex_column=0"),
        ({"initial": FRAME.weight}, "to_dict"),
        ({"initial": [0.5, 0.25]}, r"\(id, value\)"),
        ({"initial": numpy.array([[1, 2], [3, 4]])}, "first row"),
        ({"personalise": {1: 0.9, 2: 0.1}}, "no dictionary"),
        ({"personalise": pandas.Series({1: 3, 2: 1})}, "personalise.index"),
        ({"personalise": pandas.DataFrame({1: [9], 2: [1]})}, "no table"),
        ({"personalise": numpy.array([1, 1, 2])}, "repeats"),
        ({"personalise": [1, None]}, "None"),
        ({"personalise": b"\x01"}, "numbers or strings"),
        ({"undirected": "no"}, "True or False"),
        ({"weighted": "km"}, "True or False"),
        ({"header": 0}, "True or False"),
        ({"columns": {"0", "1"}}, "no order"),
    ],
)
def test_an_argument_that_would_lose_its_meaning_is_refused(options, advice, temporary):
    with pytest.raises(lockstep.UsageError, match=advice):
        lockstep.pagerank(ROWS, **options)


def test_numbers_do_not_choose_the_columns_of_a_file(temporary):
    with pytest.raises(lockstep.UsageError, match="from 1"):
        lockstep.wcc("edges.tsv", columns=[1, 2])


PEOPLE = pandas.DataFrame({"age": [30, 41], "person": [7, 1], "wealth": [0.5, 0.25]})


@pytest.mark.parametrize(
    "edges, options, advice",
    [
        (FRAME.set_axis(["a", "b", "c"], axis=1), {}, '"a", "b", "c".*`columns="SOURCE,TARGET'),
        ({"a": ["b", "c"], "b": ["c", "a"]}, {}, '`columns="SOURCE,TARGET'),
        (networkx.DiGraph([(1, 2, {"year": 1999})]), {}, '"year".*`columns="source,target"`'),
        (ROWS, {"vertices": PEOPLE}, '"age", "person".*`vertex_column="ID"`'),
        (ROWS, {"vertices": PEOPLE[["age"]].set_axis([7, 8])}, '"age", "row label"'),
        (ROWS, {"initial": PEOPLE}, '"age", "person".*`initial_columns="ID,VALUE"`'),
    ],
)
def test_the_engine_refuses_unclear_names_with_advice_in_python(edges, options, advice, cluster):
    with pytest.raises(lockstep.JobError, match=advice):
        cluster.pagerank(edges, weighted=True, **options)


@pytest.mark.parametrize("people", [PEOPLE, PEOPLE.set_index("person")])
def test_the_columns_of_vertices_and_initial_values_are_chosen_by_name(people, cluster):
    expected = {1: 0.25, 2: -1, 3: -1, 7: 0.5}
    chosen = {"vertex_column": "person", "initial_columns": ["person", "wealth"]}
    given = {"vertices": people, "initial": people, **chosen}
    assert cluster.run(starts, ROWS, **given).to_dict() == starts.run_uncompiled(ROWS, **given) == expected
    known = people.rename(columns={"person": "id", "wealth": "value"}).rename_axis(index={"person": "id"})
    assert cluster.run(starts, ROWS, vertices=known, initial=known).to_dict() == expected


@pytest.mark.parametrize("quotes, source", [(True, "a"), (False, '"a"')])
def test_quotes_are_passed_on(quotes, source, cluster, tmp_path):
    (file := tmp_path / "edges.tsv").write_text('"a"\tb\n')
    assert cluster.wcc(file, ids="string", header=False, quotes=quotes).to_dict().keys() == {source, "b"}


def test_ignore_fstab_reaches_the_command():
    assert lockstep.wcc([(1, 2)], ignore_fstab=True, workers=1).to_dict() == {1: 1, 2: 1}
