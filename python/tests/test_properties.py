"""Columns of the vertices and the edges as a program's properties, compiled and uncompiled."""

import gzip
from typing import NamedTuple

import networkx
import numpy
import pandas
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import lockstep
from lockstep import Array, Vertex, VertexId, program


class Town(NamedTuple):
    cars: float
    is_open: bool


class Road(NamedTuple):
    target: VertexId
    opened: int
    lanes: float


class Traffic(NamedTuple):
    cars: float
    last_opened: int


@program(combiner=sum, vertex_properties=Town, edge_properties=Road)
def traffic(vertex: Vertex[Traffic, float], messages):
    roads, town = vertex.edge_properties, vertex.properties
    vertex.value = Traffic(sum(messages), roads[-1].opened if len(roads) else -1)
    if vertex.superstep == 0 and town is not None and town.is_open:
        for road in roads:
            vertex.send(road.target, town.cars * road.lanes)
    vertex.vote_to_halt()


def tables(name):
    """They have duplicate edges, times that no float holds, vertices without a row, and columns to ignore."""
    dice = numpy.random.default_rng(5)
    ends = {end: list(map(name, dice.integers(0, 90, 3000))) for end in ("source", "target")}
    more = {"note": "x", "lanes": dice.integers(1, 9, 3000), "opened": 2**62 + dice.integers(0, 999, 3000)}
    towns = {"cars": dice.integers(0, 99, 80) / 4, "id": list(map(name, range(20, 100)))}
    return pandas.DataFrame(ends | more), pandas.DataFrame(towns | {"is_open": dice.integers(0, 2, 80)})


def expected_traffic(roads, towns):
    joined = roads.merge(towns[towns.is_open == 1], left_on="source", right_on="id")
    cars = (joined.cars * joined.lanes).groupby(joined.target).sum()
    opened = roads.sort_values(["target", "opened"]).groupby("source").opened.last()
    ids = {*roads.source, *roads.target, *towns.id}
    return {it: {"cars": cars.get(it, 0), "last_opened": opened.get(it, -1)} for it in ids}


def run_both_ways(cluster, edges, **options):
    found = cluster.run(traffic, edges, **options).to_dict()
    assert {it: value._asdict() for it, value in traffic.run_uncompiled(edges, **options).items()} == found
    return found


@pytest.mark.parametrize("name", [int, lambda it: int(it) - 200, "town {}".format])
def test_properties_reach_their_vertices_from_tables_and_from_text(cluster, tmp_path, name):
    roads, towns = tables(name)
    expected, ids = expected_traffic(roads, towns), "string" if isinstance(name(0), str) else "number"
    assert run_both_ways(cluster, roads, vertices=towns) == expected
    roads.to_csv(tmp_path / "roads.csv", index=False)
    towns.to_csv(tmp_path / "towns.tsv", sep="\t", index=False)
    assert (
        cluster.run(traffic, tmp_path / "roads.csv", vertices=tmp_path / "towns.tsv", ids=ids).to_dict()
        == expected
    )


def test_chosen_columns_and_undirected_edges_keep_their_properties(cluster):
    roads, towns = tables(int)
    back = roads.rename(columns={"source": "target", "target": "source"})
    options = {"columns": ["a", "b"], "vertices": towns.rename(columns={"id": "c"}), "vertex_column": "c"}
    found = run_both_ways(
        cluster, roads.rename(columns={"source": "a", "target": "b"}), undirected=True, **options
    )
    assert found == expected_traffic(pandas.concat([roads, back]), towns)


def test_the_attributes_of_a_networkx_graph_are_its_properties(cluster):
    graph = networkx.DiGraph([("a", "b", {"opened": 1990, "lanes": 3})])
    graph.add_node("a", cars=2.5, is_open=True)
    with pytest.raises(lockstep.UsageError, match="'b' has no attribute 'cars'"):
        cluster.run(traffic, graph)
    graph.add_node("b", cars=1.0, is_open=False)
    assert run_both_ways(cluster, graph) == {
        "a": {"cars": 0, "last_opened": 1990},
        "b": {"cars": 7.5, "last_opened": -1},
    }


class Page(NamedTuple):
    features: Array[float, 64]


@program(vertex_properties=Page)
def doubled(vertex: Vertex[Array[float, 64], int], messages):
    features = vertex.properties.features
    features += vertex.properties.features
    vertex.value = features
    vertex.vote_to_halt()


def test_lists_are_read_as_arrays_across_row_groups_and_splits(cluster, tmp_path):
    features = numpy.random.default_rng(1).random((50_000, 64), dtype=numpy.float32)
    ids = [f"{it:05}" for it in range(len(features))]
    pq.write_table(
        pa.table({"id": ids, "features": list(features)}), tmp_path / "pages.parquet", row_group_size=7000
    )
    for pages in tmp_path / "pages.parquet", {"id": ids, "features": features}:
        found = cluster.run(doubled, [(ids[0], ids[-1])], vertices=pages).to_arrow().sort_by("id")["value"]
        assert numpy.array_equal(found.combine_chunks().flatten(), 2 * features.ravel())


def test_unusable_properties_fail_the_job_and_are_named(cluster, tmp_path):
    road = {"source": [1, 2], "target": [2, 1], "opened": [7, 8], "lanes": [1, 2]}
    town = {"id": [1, 2], "cars": [1, 2], "is_open": [True, False]}
    (short := tmp_path / "short.csv").write_text("source,target,opened\n1,2,3\n")
    (wordy := tmp_path / "wordy.csv").write_text("source,target,opened,lanes\n1,2,3,4\n2,1,3,many\n")
    (bare := tmp_path / "bare.csv").write_text("1,2,3\n")
    (packed := tmp_path / "packed.csv.gz").write_bytes(gzip.compress(wordy.read_bytes()))
    named = road | {"source": ["a", "b"], "target": ["b", "a"]}
    for roads, towns, complaint in [
        (road, None, "as --vertices"),
        (road | {"opened": [7, 8.5]}, town, 'row 2, column "opened": 8.5 is not a whole number'),
        (road | {"opened": [7, None]}, town, 'row 2, column "opened": a property is null'),
        (road | {"lanes": ["a", "b"]}, town, 'column "lanes" does not hold'),
        (road, town | {"is_open": [1, 2]}, "2 is neither 0 nor 1"),
        (road, {"id": [1], "is_open": [1]}, 'reads one column "cars"'),
        (road, town | {"id": [2, 2]}, "two rows of properties at vertex 2"),
        (named, town | {"id": ["b", "b"]}, 'two rows of properties at vertex "b"'),
        (short, town, 'no column "lanes"'),
        (wordy, town, 'line 3.*"many"'),
        (bare, town, "add a header"),
        (packed, town, "Parquet or plain text"),
        ("generated:web?scale=8", town, "must be Parquet or text"),
    ]:
        with pytest.raises(lockstep.JobError, match=complaint):
            cluster.run(traffic, roads, vertices=towns)
    for odd in [1.0] * 63, [1.0] * 65, [], None:
        with pytest.raises(lockstep.JobError, match="row 2, .*not a list of 64 numbers"):
            cluster.run(doubled, road, vertices={"id": [1, 2, 3], "features": [[1.0] * 64, odd, [1.0] * 64]})


def test_properties_must_be_declared_as_records(tmp_path):
    def curious(vertex: Vertex[float, int], messages):
        vertex.value = vertex.properties.cars

    with pytest.raises(lockstep.CompileError, match="vertex_properties"):
        program()(curious).compile(tmp_path / "curious.so")
    with pytest.raises(lockstep.CompileError, match="target: VertexId"):
        program(edge_properties=Town)(curious)


class Ticket(NamedTuple):
    target: VertexId
    row: int


@program(edge_properties=Ticket)
def paired(vertex: Vertex[list[float], int], messages):
    for edge, ticket in zip(vertex.edges, vertex.edge_properties, strict=True):
        vertex.value.append(edge.weight)
        vertex.value.append(ticket.row)
    vertex.vote_to_halt()


@pytest.mark.parametrize("undirected", [False, True])
def test_parallel_edges_are_listed_in_the_order_of_their_properties(undirected, cluster, tmp_path):
    draw = numpy.random.default_rng(1)
    ends, weights = draw.integers(4, size=(2, 200)), draw.choice([-2.5, -0.0, 0.0, 0.1, 1, 90], 200)
    frame = pandas.DataFrame({"source": ends[0], "target": ends[1], "weight": weights, "row": range(200)})
    frame.to_csv(tmp_path / "edges.csv", index=False)
    expected = paired.run_uncompiled(frame, undirected=undirected)
    assert all(it[::2] == [weights[int(row)] for row in it[1::2]] for it in expected.values())
    for edges, mode in (frame, "always"), (frame, "never"), (tmp_path / "edges.csv", "always"):
        assert cluster.run(paired, edges, undirected=undirected, compile=mode).to_dict() == expected


class Trip(NamedTuple):
    target: VertexId
    origin: int
    destination: int


@program(edge_properties=Trip)
def distances(vertex: Vertex[float, int], messages):
    vertex.value = sum([float(it.destination - it.origin) for it in vertex.edge_properties])
    for _, weight in vertex.edges:
        vertex.value += weight
    vertex.vote_to_halt()


def test_a_property_is_not_taken_for_an_end_and_a_weight_that_is_left_out_is_not_read(cluster, tmp_path):
    trips = {"buyer": [1, 1], "seller": [2, 9], "origin": [30, 0], "destination": [34, 0]}
    trips["weight"] = [0.5, numpy.nan]
    pq.write_table(pa.table(trips), parquet := tmp_path / "trips.parquet")
    pandas.DataFrame(trips).to_csv(text := tmp_path / "trips.csv", index=False, na_rep="NaN")
    for edges in parquet, text:
        with pytest.raises(lockstep.JobError, match='"origin" .* properties.*`columns'):
            cluster.run(distances, edges, without=[0], compile="never")
        found = cluster.run(distances, edges, columns="buyer,seller,weight", without=[9], compile="never")
        assert found.to_dict() == {1: 4.5, 2: 0}
