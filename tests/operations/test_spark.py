"""PySpark's DataFrames go in and out of jobs, on a real local Spark."""

import gc
import re
import shutil
import tempfile
import warnings
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any, NamedTuple

import pytest
from local_cluster import Cluster, free_port
from pyspark.sql import SparkSession
from support import ROOT

import lockstep
import lockstep.spark
from lockstep import Vertex, VertexId, program

pytestmark = pytest.mark.needs("java")


@pytest.fixture(scope="module")
def spark(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SparkSession]:
    folder = tmp_path_factory.mktemp("spark")
    settings = {
        "spark.ui.enabled": False,
        "spark.local.dir": str(folder),
        "spark.sql.warehouse.dir": str(folder / "warehouse"),
        "spark.sql.shuffle.partitions": 2,
        # A result must not lose rows in silence even under this setting.
        "spark.sql.files.ignoreMissingFiles": True,
    }
    with pytest.MonkeyPatch.context() as patch:
        # Otherwise Spark looks up the host's name, which a container may lack.
        patch.setenv("SPARK_LOCAL_IP", "127.0.0.1")
        patch.chdir(folder)
        session = SparkSession.builder.master("local[2]").config(map=settings).getOrCreate()
    yield session
    session.stop()


@pytest.fixture(autouse=True)
def temporary(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Returns the package's folder for temporary files, whose name is special in a glob and in a URL."""
    folder = tmp_path / "temporary {1} 100%"
    folder.mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(folder))
    return folder


def test_the_pages_example_runs_and_no_row_passes_through_python(
    spark: SparkSession, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delattr("lockstep.tables.write")
    monkeypatch.delattr("lockstep.Result._open")
    (example,) = re.findall(r"```python\n(.*?)```", (ROOT / "docs/spark.md").read_text(), re.DOTALL)
    exec(example, {})


def test_a_graph_of_many_partitions_has_the_answer_of_its_files_on_a_running_cluster(
    spark: SparkSession, cluster: Cluster
) -> None:
    cluster.coordinator(free_port())
    cluster.workers("a", "b")
    edges = spark.range(-5000, 5000, numPartitions=7).selectExpr("int(id) src", "int(id * id % 997) dst")
    rows = [(n, n * n % 997) for n in range(-5000, 5000)]
    with lockstep.connect(cluster.store) as client:
        with client.pagerank(rows, iterations=10) as whole:
            expected = whole.to_dict()
        with client.pagerank(edges, iterations=5) as half:
            ranks = client.pagerank(edges, iterations=5, initial=half.to_spark(spark))
        with ranks:
            frame = ranks.to_spark(spark)
            assert frame.dtypes == [("id", "int"), ("value", "double")]
            assert dict(frame.collect()) == pytest.approx(expected, rel=1e-9, abs=0)


def test_columns_are_chosen_by_name_and_the_others_may_hold_anything(spark: SparkSession) -> None:
    roads = spark.sql(
        "select *, map(1, now()) extra from values (2, 1, 4.5), (3, 2, null) as t(`b.end`, `1`, km)"
    )
    distances = lockstep.sssp(roads, 1, columns=["1", "b.end", "km"], vertices=spark.range(9, 10))
    assert distances.to_dict() == {1: 0, 2: 4.5, 3: 5.5, 9: float("inf")}
    with pytest.raises(lockstep.UsageError, match="must have one column 'start'"):
        lockstep.wcc(roads, columns=["start", "b.end"])


def test_a_null_id_fails_the_job_and_leaves_no_files(spark: SparkSession, temporary: Path) -> None:
    with pytest.raises(lockstep.JobError, match="the table `edges`.*null"):
        lockstep.wcc(spark.sql("select *, now() seen from values (1, 2), (3, null) as t(src, dst)"))
    assert list(temporary.iterdir()) == []


def test_unsigned_ids_go_out_as_decimals_and_come_back(spark: SparkSession) -> None:
    largest = 2**64 - 1
    labels = lockstep.wcc([(largest, largest - 1)]).to_spark(spark)
    again = lockstep.wcc(labels, columns=["id", "value"])
    assert again.to_dict() == {largest: largest - 1, largest - 1: largest - 1}


def test_a_frame_outlives_its_forgotten_result_and_fails_once_that_is_closed(spark: SparkSession) -> None:
    frame = lockstep.wcc([(1, 2)]).to_spark(spark).select("value")
    gc.collect()
    assert [row.value for row in frame.collect()] == [1, 1]

    with lockstep.wcc([(1, 2)]) as result:
        frame = result.to_spark(spark)
    with pytest.raises(Exception, match="does not exist"):
        frame.collect()
    with pytest.raises(lockstep.UsageError, match="was closed"):
        result.to_spark(spark)


def test_spark_is_given_only_places_that_its_executors_see() -> None:
    on_yarn = SimpleNamespace(conf={"spark.master": "yarn"})
    places = {
        "s3://crawl/a": "s3a://crawl/a",
        "gs://crawl/a": "gs://crawl/a",
        "az://crawl/a": None,
        "/tmp/a": None,
    }
    assert {url: lockstep.spark.place(on_yarn, url) for url in places} == places


def test_rows_pass_through_python_if_spark_cannot_reach_the_files(
    spark: SparkSession, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(lockstep.spark, "place", lambda session, url: None)
    edges = spark.range(100, numPartitions=3).selectExpr("id src", "id % 2 dst")
    assert dict(lockstep.wcc(edges).to_spark(spark).collect()) == {n: n % 2 for n in range(100)}


def test_unsigned_columns_are_the_same_whichever_way_they_travel(
    spark: SparkSession, monkeypatch: pytest.MonkeyPatch
) -> None:
    result = lockstep.wcc([(1, 2**63)], sizes=True)
    direct = result.to_spark(spark)
    monkeypatch.setattr(lockstep.spark, "place", lambda session, url: None)
    passed = result.to_spark(spark)
    assert (passed.dtypes, sorted(passed.collect())) == (direct.dtypes, sorted(direct.collect()))


@pytest.mark.parametrize("is_cached", [False, True])
def test_two_jobs_with_one_output_each_give_their_own_rows(
    spark: SparkSession, tmp_path: Path, is_cached: bool
) -> None:
    first = lockstep.wcc([(1, 2)], output=tmp_path / "labels", workers=1).to_spark(spark)
    if is_cached:
        first.cache().collect()
    shutil.rmtree(tmp_path / "labels")
    second = lockstep.wcc([(5, 6)], output=tmp_path / "labels", workers=1).to_spark(spark)
    assert (dict(first.collect()), dict(second.collect())) == ({1: 1, 2: 1}, {5: 5, 6: 5})


def test_a_frame_keeps_its_properties_and_may_have_types_that_arrow_lacks(
    spark: SparkSession, tmp_path: Path
) -> None:
    frame = spark.sql("select 1 src, 2 dst, 3 lanes, interval '1' year age")
    assert lockstep.wcc(frame).to_dict() == {1: 1, 2: 1}
    lockstep.spark.write(frame, lockstep.inputs.EDGES, ["src", "dst"], f"{tmp_path}/roads", ["lanes"])
    assert spark.read.parquet(f"{tmp_path}/roads").columns == ["src", "dst", "lanes"]


def test_a_frame_with_an_empty_partition_gives_no_warning(spark: SparkSession) -> None:
    edges = spark.range(3, numPartitions=3).where("id != 1").selectExpr("id src", "id + 1 dst")
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        lockstep.wcc(edges)
    assert not [it for it in caught if "has no part number" in str(it.message)]


class Tagged(NamedTuple):
    Id: int
    weight: float


@program
def untyped(vertex, messages):
    vertex.value = {"out": vertex.out_degree}
    vertex.vote_to_halt()


@program
def nested(vertex: Vertex[tuple[dict[VertexId, float], list[tuple[VertexId | None, int]]], int], messages):
    vertex.value = dict.fromkeys(vertex.neighbours, 1.0), [(None, 0), (vertex.id, 1)]
    vertex.vote_to_halt()


@program
def tagged(vertex: Vertex[Tagged, int], messages):
    vertex.value = Tagged(7, 0.5)
    vertex.vote_to_halt()


LARGE = 2**63 + 1


@pytest.mark.parametrize(
    ("function", "row"),
    [
        (untyped, (LARGE, '{"out":1}')),
        (nested, (LARGE, ({LARGE: 1.0}, [(None, 0), (LARGE, 1)]))),
        (tagged, (LARGE, 7, 0.5)),
    ],
)
def test_any_value_is_the_same_whichever_way_it_travels(
    spark: SparkSession, monkeypatch: pytest.MonkeyPatch, function: Any, row: tuple[Any, ...]
) -> None:
    result = lockstep.run(function, [(LARGE, LARGE)], workers=1, compile="never")
    from_files = result.to_spark(spark)
    monkeypatch.setattr(lockstep.spark, "place", lambda session, url: None)
    through_python = result.to_spark(spark)
    assert from_files.dtypes == through_python.dtypes
    assert from_files.collect() == through_python.collect() == [row]
