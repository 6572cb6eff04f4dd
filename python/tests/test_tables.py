"""Tables in, and results out, on local clusters."""

import gc
import math

import duckdb
import numpy
import pandas
import polars
import pyarrow as pa
import pytest

import lockstep

pytestmark = pytest.mark.usefixtures("temporary")

ROADS = {"src": [1, 2, 1, 4], "dst": [2, 3, 3, 1], "weight": [0.5, 2.0, 9.0, 1.0]}
DISTANCES = {1: 0.0, 2: 0.5, 3: 2.5, 4: math.inf}


@pytest.mark.parametrize(
    "make",
    [
        pytest.param(pa.table, id="arrow"),
        pytest.param(lambda it: pa.table(it).to_reader(max_chunksize=1), id="reader"),
        pytest.param(pandas.DataFrame, id="pandas"),
        pytest.param(lambda it: pandas.DataFrame(it).astype({"src": "category", "dst": "Int8"}), id="narrow"),
        pytest.param(polars.DataFrame, id="polars"),
        pytest.param(polars.LazyFrame, id="lazy"),
        pytest.param(lambda it: duckdb.from_arrow(pa.table(it)), id="duckdb"),
        pytest.param(dict, id="columns"),
        pytest.param(lambda it: zip(*it.values(), strict=True), id="tuples"),
    ],
)
def test_any_kind_of_table_is_a_graph(make):
    assert lockstep.sssp(make(ROADS), 1, workers=2).to_dict() == DISTANCES


def test_a_path_is_a_graph_and_its_options_are_passed_on(tmp_path):
    (tmp_path / "edges.csv").write_text("0,1\n1,2\n")
    hops = lockstep.sssp(tmp_path / "edges.csv", 2, header=True, undirected=True, vertices=[5], workers=1)
    assert hops.to_dict() == {1: 1.0, 2: 0.0, 5: math.inf}


def test_the_index_of_a_frame_is_not_taken_for_weights():
    frame, expected = pandas.DataFrame([(1, 2), (2, 3), (3, 1)], index=[70, 11, 5]), {1: 0.0, 2: 1.0, 3: 2.0}
    assert lockstep.sssp(frame, numpy.int64(1), workers=1).to_dict() == expected
    # An index with a name could hold the sources, so the columns must be chosen.
    named = frame.rename_axis("row")
    with pytest.raises(lockstep.JobError, match='"0", "1", "row"'):
        lockstep.sssp(named, 1, workers=1)
    assert lockstep.sssp(named, 1, columns=[0, 1], workers=1).to_dict() == expected


def test_only_the_named_columns_are_read():
    frame = pandas.DataFrame({"note": [object()], "dst": [1], "src": [2]})
    assert lockstep.sssp(frame, 1, columns=["dst", "src"], workers=1).to_dict() == {1: 0.0, 2: 1.0}
    with pytest.raises(lockstep.UsageError, match="'to'"):
        lockstep.wcc(frame, columns=["src", "to"])


def stream_of(*steps):
    """A reader with the schema of `ROADS`. A step is a batch's columns, or an error."""

    def batches():
        for step in steps:
            if isinstance(step, BaseException):
                raise step
            yield pa.record_batch(step)

    return pa.RecordBatchReader.from_batches(pa.table(ROADS).schema, batches())


@pytest.mark.parametrize("columns", [None, list(ROADS)])
@pytest.mark.parametrize(
    "later",
    [
        {"src": [3], "dst": [5], "weight": [2]},
        {"src": [3.0], "dst": [5.0], "weight": [2.0]},
        {"dst": [5], "src": [3], "weight": [2.0]},
    ],
)
def test_a_batch_that_differs_from_the_schema_of_its_stream_is_refused(later, columns):
    with pytest.raises(lockstep.UsageError, match="one of its batches has"):
        lockstep.sssp(stream_of(ROADS, later), 1, columns=columns, workers=1)


def test_a_batch_may_differ_in_what_is_not_read():
    later = {"src": [3], "dst": [5], "weight": [2]}
    hops = lockstep.bfs(stream_of(ROADS, later), 2, columns=["src", "dst"], workers=1)
    assert hops.to_dict()[5] == 2
    required = pa.schema(it.with_nullable(False) for it in pa.table(ROADS).schema)
    stream = pa.RecordBatchReader.from_batches(required, pa.table(ROADS).to_batches())
    assert lockstep.sssp(stream, 1, workers=1).to_dict() == DISTANCES


@pytest.mark.parametrize("error", [pa.ArrowInvalid("broken"), FileNotFoundError("broken")])
def test_a_stream_that_fails_part_of_the_way_is_blamed(error, temporary):
    with pytest.raises(lockstep.UsageError, match="cannot read a RecordBatchReader as `edges`.*broken"):
        lockstep.wcc(stream_of(ROADS, error), workers=1)
    assert not any(temporary.iterdir())


def test_ctrl_c_in_a_stream_is_no_error(temporary):
    with pytest.raises(KeyboardInterrupt):
        lockstep.wcc(stream_of(ROADS, KeyboardInterrupt()), workers=1)
    assert not any(temporary.iterdir())


def test_ids_take_all_64_bits():
    top = 2**64 - 1
    components = lockstep.wcc([(top, top - 1)], vertices=polars.Series([3]), workers=1)
    assert components.to_dict() == {top: top - 1, top - 1: top - 1, 3: 3}


@pytest.mark.parametrize(
    "make",
    [
        pytest.param(pandas.DataFrame, id="pandas"),
        pytest.param(polars.DataFrame, id="polars"),
        pytest.param(
            lambda it: polars.DataFrame(it).cast({polars.String: polars.Categorical}), id="category"
        ),
    ],
)
def test_a_table_of_strings_has_string_ids(make):
    edges = make({"year": [1999, 2001], "From": ["a,b", "é"], "To": ["é", "c"]})
    hops = lockstep.bfs(edges, ["a,b", "c"], vertices=["alone"], workers=2).to_dict()
    assert hops == {"a,b": 0, "é": 1, "c": 0, "alone": 2**63 - 1}


def test_a_file_has_string_ids_if_asked(tmp_path):
    (tmp_path / "edges.tsv").write_text("7\t07\n")
    assert lockstep.wcc("edges.tsv", ids="string", workers=1).to_dict() == {"7": "07", "07": "07"}


@pytest.mark.parametrize("ids, complaint", [([1, None], "null"), ([1.0, 2.5], "does not hold integers")])
def test_a_bad_id_fails_the_job_and_names_its_column(ids, complaint, temporary):
    with pytest.raises(lockstep.JobError, match=f'the table `edges`.*"to".*{complaint}') as failure:
        lockstep.wcc(pa.table({"from": [1, 2], "to": ids}), workers=1)
    assert failure.value.report["state"] == "failed"
    assert not any(temporary.iterdir())


@pytest.mark.parametrize(
    "edges, options, complaint",
    [
        (ROADS, {"damping": 2}, "damping"),
        (ROADS, {"workers": -1}, "workers"),
        (ROADS, {"iteration": 3}, "no option 'iteration'"),
        (ROADS, {"personalise": []}, "empty"),
        (object(), {}, "give a path"),
        ([(1, 2), (3,)], {}, "cannot read a list"),
    ],
)
def test_a_call_that_makes_no_sense_is_a_usage_error(edges, options, complaint):
    with pytest.raises(lockstep.UsageError, match=complaint) as failure:
        lockstep.pagerank(edges, **options)
    assert "--help" not in str(failure.value)


def test_a_result_reads_the_same_in_every_library():
    # More than one row group in, and more than one batch of each part out.
    ids = numpy.arange(300_000)
    ranks = lockstep.pagerank(numpy.stack([ids, numpy.roll(ids, 1)], axis=1), iterations=2, workers=2)
    assert len(ranks) == ranks.report["edges"] == len(ids)
    table = ranks.to_arrow().sort_by("id")
    assert numpy.array_equal(table["id"], ids) and numpy.allclose(table["value"], 1 / len(ids), atol=0)
    by_duckdb = duckdb.sql("select * from ranks").df()
    for other in ranks, ranks.to_pandas(), ranks.to_polars(), polars.DataFrame(ranks), by_duckdb:
        assert pa.table(other).sort_by("id").cast(table.schema).equals(table)


def test_a_result_of_several_columns_has_them_all():
    paths = lockstep.sssp(ROADS, [2, 4], predecessors=True, workers=1).to_dict()
    assert paths[1] == {"value": 1.0, "predecessor": 4} and paths[3] == {"value": 2.0, "predecessor": 2}


def test_temporary_files_last_as_long_as_a_stream_of_them(temporary):
    stream = pa.RecordBatchReader.from_stream(lockstep.wcc(ROADS, workers=1))
    gc.collect()
    assert stream.read_all().num_rows == 4
    del stream
    assert not any(temporary.iterdir())


def test_closing_removes_a_temporary_result_but_not_an_output(tmp_path):
    with lockstep.wcc(ROADS, workers=1) as passing, lockstep.wcc(ROADS, output="a=1", workers=1) as kept:
        assert passing.to_dict() == kept.to_dict()
    with pytest.raises(lockstep.UsageError, match="closed"):
        passing.to_arrow()
    assert kept.url == str(tmp_path / "a=1") and kept.to_arrow().column_names == ["id", "value"]
    with pytest.raises(lockstep.JobError, match="not empty"):
        lockstep.wcc(ROADS, output="a=1", workers=1)
    assert len(kept.to_arrow()) == 4


def test_a_local_client_passes_its_resources_on():
    assert len(lockstep.local(threads=2, memory="512MiB").wcc(ROADS, workers=1)) == 4
    with pytest.raises(lockstep.UsageError, match="--memory"):
        lockstep.local(memory="plenty").wcc(ROADS)


def test_numbers_choose_the_columns_of_a_table_whatever_their_order():
    rows = [(9, 20, 10), (9, 30, 20)]
    assert lockstep.sssp(rows, 10, columns=[2, 1], workers=1).to_dict() == {10: 0.0, 20: 1.0, 30: 2.0}
