"""Ids, weights and values reach a job as their writer meant them, or are refused.

Each test first shows the same call without its trigger.
"""

from collections.abc import Callable
from datetime import date, datetime
from pathlib import Path
from typing import Any, NamedTuple
from unittest import mock
from urllib.parse import quote, unquote

import deltalake
import networkx
import numpy
import pandas
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import scipy.sparse
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.io.pyarrow import PyArrowFileIO

import lockstep
from lockstep import Messages, Vertex, VertexId

REFUSED = "refused"
greatest_hub = lockstep.Max(VertexId)


class Visit(NamedTuple):
    target: VertexId
    at: int


@lockstep.program(edge_properties=Visit)
def count_visits(vertex: Vertex[int, int], messages: Messages[int]) -> None:
    vertex.value = sum(1 for visit in vertex.edge_properties if visit.at == 5)
    vertex.vote_to_halt()


@lockstep.program()
def keep_initial(vertex: Vertex[int, int], messages: Messages[int]) -> None:
    vertex.value = int(vertex.initial or 0)
    vertex.vote_to_halt()


@lockstep.program()
def find_hub(vertex: Vertex[int, int], messages: Messages[int]) -> None:
    if vertex.out_degree > 1:
        vertex.aggregate(greatest_hub, vertex.id)
    vertex.vote_to_halt()


def outcome(call: Callable[..., lockstep.Result], *arguments: Any, **options: Any) -> Any:
    try:
        return call(*arguments, workers=1, **options).to_dict()
    except (lockstep.JobError, lockstep.UsageError):
        return REFUSED


@pytest.mark.parametrize("form", ["%1.4e", "%.2e", "%.3g"])
def test_ids_that_their_writer_has_rounded_are_refused(tmp_path: Path, form: str) -> None:
    calls, file = [(14155550101, 14155550202), (14155550303, 440001838750)], tmp_path / "calls.txt"
    numpy.savetxt(file, calls)
    assert len(outcome(lockstep.wcc, file)) == 4
    numpy.savetxt(file, calls, fmt=form)
    labels = outcome(lockstep.wcc, file)
    assert labels == REFUSED


@pytest.mark.parametrize(
    "form, calls",
    [
        ("%.2g", [(5, 12_000_001), (7, 12_000_002)]),
        ("%g", [(5, 2_000_001), (700_000, 2_000_002)]),
        ("%.1g", [(100_001, 200_001), (100_002, 300_001)]),
    ],
)
def test_rounded_ids_are_refused_whatever_stands_beside_them(
    tmp_path: Path, form: str, calls: list[tuple[int, int]]
) -> None:
    numpy.savetxt(file := tmp_path / "calls.txt.gz", calls)
    assert len(outcome(lockstep.wcc, file)) == 4
    numpy.savetxt(file, calls, fmt=form)
    assert outcome(lockstep.wcc, file) == REFUSED


def test_plain_sources_do_not_vouch_for_rounded_targets(tmp_path: Path) -> None:
    calls = pandas.DataFrame({"src": [4155550101, 4155550103], "dst": [4155550102, 4155550104]})
    calls.to_csv(file := tmp_path / "calls.csv", index=False, float_format="%.4g")
    assert len(outcome(lockstep.wcc, file)) == 4
    calls.astype({"dst": float}).to_csv(file, index=False, float_format="%.4g")
    assert outcome(lockstep.wcc, file) == REFUSED


def test_a_lone_seed_may_have_the_exponent_that_only_r_writes(tmp_path: Path) -> None:
    edges, seeds = [(100_000, 1_000_000)], tmp_path / "seeds.csv"
    seeds.write_text('"id"\n1e+05\n')
    assert outcome(lockstep.bfs, edges, seeds=seeds) == {100_000: 0, 1_000_000: 1}
    seeds.write_text(f"id\n{1_000_001:g}\n")
    assert outcome(lockstep.bfs, edges, seeds=seeds) == REFUSED


def test_a_backslash_that_spark_has_escaped_is_one_backslash_or_is_refused(tmp_path: Path) -> None:
    # These are the lines that Spark writes by default. The second shows how the file escapes.
    file, lines = tmp_path / "part-00000-c000.csv", ["src,dst", r'"say \"hi\"",z', r'"CORP\\Smith, Ann",z']
    file.write_text("\n".join([*lines[:2], ""]))
    assert set(outcome(lockstep.wcc, file, ids="string")) == {'say "hi"', "z"}
    file.write_text("\n".join([*lines, ""]))
    labels = outcome(lockstep.wcc, file, ids="string")
    assert labels == REFUSED or r"CORP\Smith, Ann" in labels


@pytest.mark.parametrize("has_gap_in", ["tuples", "networkx"])
def test_a_weight_of_32_bits_is_not_less_than_itself_beside_a_missing_weight(has_gap_in: str) -> None:
    weight = numpy.float32(0.95)
    alone, with_gap = [(1, 2, weight)], [(1, 2, weight), (3, 4)]
    assert outcome(lockstep.wcc, alone, min_weight=0.95) == {1: 1, 2: 1}
    graph = networkx.Graph([(1, 2, {"weight": weight}), (3, 4, {})])
    labels = outcome(lockstep.wcc, with_gap if has_gap_in == "tuples" else graph, min_weight=0.95)
    assert labels == {1: 1, 2: 1, 3: 3, 4: 3}


def test_pagerank_that_is_run_by_name_follows_an_undirected_self_loop_once() -> None:
    graph = networkx.Graph([(1, 2), (2, 2), (2, 3)])
    expected = pytest.approx(networkx.pagerank(graph), abs=1e-4)
    assert outcome(lockstep.pagerank, graph) == expected
    ranks = outcome(lockstep.run, "pagerank", graph)
    assert ranks == expected


def test_the_greatest_of_no_string_ids_is_no_vertex() -> None:
    found = lockstep.run(find_hub, [("x", "a"), ("x", "b")], workers=1).aggregators
    assert found == {"greatest_hub": "x"}
    found = lockstep.run(find_hub, [("x", "a")], workers=1).aggregators
    assert found["greatest_hub"] not in ("a", "x")


def test_a_dictionary_of_numpys_32_bit_floats_gives_initial_values() -> None:
    edges, ranks = [(1, 2), (2, 1)], {1: 0.25, 2: 0.75}
    expected = outcome(lockstep.pagerank, edges, initial=ranks)
    assert expected != REFUSED
    found = outcome(lockstep.pagerank, edges, initial={id: numpy.float32(it) for id, it in ranks.items()})
    assert found == expected


@pytest.mark.parametrize("more", [{"id": [7, 8], "day": ["mon", "tue"]}, {"is_new": [True, False]}])
def test_a_delta_partition_that_holds_no_numbers_is_no_weight(tmp_path: Path, more: dict[str, Any]) -> None:
    table = pa.table({"src": [1, 2], "dst": [2, 3]} | more)
    deltalake.write_deltalake(tmp_path, table, partition_by=table.column_names[-1:])
    assert outcome(lockstep.sssp, tmp_path, 1, columns=["src", "dst"]) == {1: 0, 2: 1, 3: 2}
    distances = outcome(lockstep.sssp, tmp_path, 1)
    assert distances == {1: 0, 2: 1, 3: 2}


def test_a_timestamp_as_spark_writes_it_is_a_property(tmp_path: Path) -> None:
    table = pa.table({"src": [1], "dst": [2], "at": pa.array([5], pa.timestamp("us", "UTC"))})
    pq.write_table(table, file := tmp_path / "visits.parquet")
    assert outcome(lockstep.run, count_visits, file) == {1: 1, 2: 0}
    pq.write_table(table, file, use_deprecated_int96_timestamps=True)
    counts = outcome(lockstep.run, count_visits, file)
    assert counts == {1: 1, 2: 0}


def test_a_timestamp_as_hive_writes_it_loses_no_nanoseconds(tmp_path: Path) -> None:
    table = pa.table({"src": [1, 1], "dst": [2, 3], "at": pa.array([5000, 5001], pa.timestamp("ns"))})
    pq.write_table(table, file := tmp_path / "visits.parquet", use_deprecated_int96_timestamps=True)
    with pytest.raises(lockstep.JobError, match="microseconds"):
        lockstep.run(count_visits, file, workers=1)


def test_an_uncompiled_run_takes_a_whole_float_for_an_initial_int() -> None:
    assert outcome(lockstep.run, keep_initial, [(1, 2)], initial={1: 2.0}) == {1: 2, 2: 0}
    assert keep_initial.run_uncompiled([(1, 2)], initial={1: 2.0}) == {1: 2, 2: 0}


def test_a_delta_table_may_give_its_place_as_a_path(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    deltalake.write_deltalake(tmp_path, pa.table({"src": [1], "dst": [2]}))
    assert outcome(lockstep.wcc, tmp_path) == {1: 1, 2: 1}
    # deltalake 1.0 to 1.2 leave the scheme out.
    monkeypatch.setattr(deltalake.DeltaTable, "table_uri", f"{tmp_path}/")
    labels = outcome(lockstep.wcc, tmp_path)
    assert labels == {1: 1, 2: 1}


def test_a_delta_tables_place_has_escapes_even_as_a_path(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    deltalake.write_deltalake(folder := tmp_path / "web réseau", pa.table({"src": [1], "dst": [2]}))
    assert outcome(lockstep.wcc, folder) == {1: 1, 2: 1}
    monkeypatch.setattr(deltalake.DeltaTable, "table_uri", quote(f"{folder}/"))
    assert outcome(lockstep.wcc, folder) == {1: 1, 2: 1}


def test_deltalake_may_have_decoded_its_paths(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    rows = pa.table({"src": [1, 2, 3], "dst": [2, 3, 4], "label": ["a b", "a%20b", "é:#?/"]})
    deltalake.write_deltalake(tmp_path, rows, partition_by=["label"])
    assert outcome(lockstep.wcc, tmp_path) == {1: 1, 2: 1, 3: 1, 4: 1}
    actions = pa.table(deltalake.DeltaTable(tmp_path).get_add_actions())
    paths = [unquote(path) for path in actions["path"].to_pylist()]
    times = actions["modification_time"].cast(pa.timestamp("ms"))
    as_in_version_11 = pa.table({"path": paths, "modification_time": times})
    monkeypatch.setattr(deltalake, "__version__", "1.1.4")
    monkeypatch.setattr(deltalake.DeltaTable, "get_add_actions", lambda _: as_in_version_11)
    assert outcome(lockstep.wcc, tmp_path) == {1: 1, 2: 1, 3: 1, 4: 1}


def test_pyiceberg_may_parse_a_location_alone(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    class AsInVersion09:
        @staticmethod
        def parse_location(location: str) -> Any:
            return PyArrowFileIO.parse_location(location)

    catalog = SqlCatalog("test", uri="sqlite://", warehouse=f"file://{tmp_path}")
    catalog.create_namespace("web")
    rows = pa.table({"src": [1], "dst": [2]})
    (table := catalog.create_table("web.links", rows.schema)).append(rows)
    assert outcome(lockstep.wcc, table) == {1: 1, 2: 1}
    monkeypatch.setattr("pyiceberg.io.pyarrow.PyArrowFileIO", AsInVersion09)
    labels = outcome(lockstep.wcc, table)
    assert labels == {1: 1, 2: 1}


def test_spark_is_not_given_a_glob_with_a_colon(tmp_path: Path) -> None:
    session = mock.Mock(conf={"spark.master": "local"})
    lockstep.wcc([(1, 2)], workers=1, output=tmp_path / "[x]:y").to_spark(session)
    assert session.createDataFrame.call_args.args[0].num_rows == 2


@pytest.mark.parametrize(
    "times",
    [
        [pandas.Timestamp(5001, unit="ns"), pandas.Timestamp(5002, unit="ns")],
        [date(1970, 1, 6), datetime(1970, 1, 6, 12)],
        [datetime(1970, 1, 1, 0, 0, 5), 5],
    ],
)
def test_times_in_a_list_are_not_cut_to_a_guessed_unit(times: list[Any]) -> None:
    ends, exact = {"src": [1, 1], "dst": [2, 2]}, [pandas.Timestamp(5, unit="us"), datetime(1970, 1, 1)]
    assert outcome(lockstep.run, count_visits, ends | {"at": exact, "unused": times}) == {1: 1, 2: 0}
    graph = networkx.MultiDiGraph((1, 2, {"at": at}) for at in times)
    view = ends | {"at": dict(enumerate(times)).values()}
    for edges in ends | {"at": times}, view, pandas.DataFrame(ends | {"at": times}, dtype=object), graph:
        with pytest.raises(lockstep.UsageError, match="would change"):
            lockstep.run(count_visits, edges, workers=1)


def test_the_integers_of_a_sparse_matrix_stay_exact() -> None:
    class Entry(NamedTuple):
        target: VertexId
        weight: int

    @lockstep.program(edge_properties=Entry)
    def row_sum(vertex: Vertex[int, int], messages: Messages[int]) -> None:
        vertex.value = sum(entry.weight for entry in vertex.edge_properties)
        vertex.vote_to_halt()

    matrix = scipy.sparse.csr_array([[0, 2**53 + 1], [0, 0]])
    assert outcome(lockstep.run, row_sum, matrix) == {0: 2**53 + 1, 1: 0}


def test_frames_in_chunks_are_no_rows_of_their_columns_names() -> None:
    chunks = [pandas.DataFrame({"src": [n], "dst": [n + 1]}) for n in (1, 2, 3)]
    assert outcome(lockstep.wcc, pandas.concat(chunks)) == dict.fromkeys([1, 2, 3, 4], 1)
    with pytest.raises(lockstep.UsageError, match="pandas.concat"):
        lockstep.wcc(iter(chunks), workers=1)


def test_the_quotes_that_tabs_need_do_not_vouch_for_sparks_backslashes(tmp_path: Path) -> None:
    (part := tmp_path / "part-00000-c000.csv").write_text('src\tdst\n"#a"\tc\n')
    assert outcome(lockstep.wcc, part, ids="string", quotes=True) == {"#a": "#a", "c": "#a"}
    part.write_text('src\tdst\n"#a\\\\b"\tc\n')
    assert outcome(lockstep.wcc, part, ids="string", quotes=True) == REFUSED


def test_a_generated_graph_has_no_columns_to_choose() -> None:
    assert outcome(lockstep.bfs, "generated:chain?length=2", 0) == {0: 0, 1: 1}
    assert outcome(lockstep.bfs, "generated:chain?length=2", 0, columns="2,1") == REFUSED
