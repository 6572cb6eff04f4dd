"""Delta and Iceberg tables, and edges that lie in several places."""

import json
from pathlib import Path
from typing import Any, NamedTuple
from unittest.mock import Mock

import deltalake
import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.expressions import NotEqualTo
from pyiceberg.table import FileScanTask
from pyiceberg.transforms import IdentityTransform, TruncateTransform
from pyiceberg.types import DoubleType

import lockstep
from lockstep import Vertex, VertexId, program, snapshots

ROWS = pa.table({"src": [1, 2, 3], "dst": [2, 3, 4], "day": ["a b/c%", "a b/c%", "x"]})
WITHOUT_THE_SECOND = {1: 1, 2: 1, 3: 3, 4: 3}
# This is Delta's magic number and a Roaring bitmap of one row, in Z85.
VECTOR_OF_ROW_3 = "^Bg9^0rr910000000000iXQKl0rr91000005c8Xg0@@r3"


def components(edges, **options):
    return lockstep.wcc(edges, workers=2, **options).to_dict()


def commit(path, *actions):
    """Adds what deltalake does not write itself."""
    log = Path(path, "_delta_log")
    (log / f"{len(list(log.glob('*.json'))):020}.json").write_text("\n".join(map(json.dumps, actions)))


@pytest.fixture
def iceberg(tmp_path):
    catalog = SqlCatalog("test", uri=f"sqlite:///{tmp_path}/catalog", warehouse=f"file://{tmp_path}")
    catalog.create_namespace("web")
    table = catalog.create_table("web.links", ROWS.schema)
    table.append(ROWS.slice(0, 2))
    table.append(ROWS.slice(2))
    return table


def test_a_delta_table_gives_the_rows_of_its_version_and_no_replaced_file(tmp_path):
    deltalake.write_deltalake(tmp_path, ROWS, partition_by=["day"])
    deltalake.DeltaTable(tmp_path).delete("src = 2")
    assert components(deltalake.DeltaTable(tmp_path)) == components(tmp_path) == WITHOUT_THE_SECOND
    assert set(components(deltalake.DeltaTable(tmp_path, version=0)).values()) == {1}


def test_a_delta_table_of_strings_needs_no_option(tmp_path):
    deltalake.write_deltalake(tmp_path, pa.table({"n": [1], "a": ["x"], "b": ["y"]}))
    assert components(tmp_path, columns=["a", "b"]) == {"x": "x", "y": "x"}


def test_a_weight_that_only_the_newer_files_of_a_delta_table_have_is_not_taken_for_1(tmp_path):
    deltalake.write_deltalake(tmp_path, ROWS.select(["src", "dst"]))
    newer = pa.table({"src": [4], "dst": [5], "weight": [2.0]})
    deltalake.write_deltalake(tmp_path, newer, mode="append", schema_mode="merge")
    with pytest.raises(lockstep.UsageError, match="'weight' is renamed or missing.*QueryBuilder"):
        lockstep.sssp(tmp_path, source=1, workers=1)
    rows = eval(snapshots.THROUGH_DELTA, globals(), {"table": deltalake.DeltaTable(tmp_path)})
    assert lockstep.sssp(rows, source=1, workers=1).to_dict()[5] == 5


@pytest.mark.parametrize(
    ("place", "url"),
    [
        ("abfss://box@account.dfs.core.windows.net/links", "az://box/links"),
        ("abfs://box/links", "az://box/links"),
        ("azure://box/links", "az://box/links"),
        ("s3a://box/a@b", "s3://box/a@b"),
        ("hdfs://node/links", None),
    ],
)
def test_files_in_a_bucket_are_named_as_the_engine_knows_them(tmp_path, iceberg, place, url):
    deltalake.write_deltalake(tmp_path / "clone", ROWS.schema.empty_table())
    file = {"path": f"{place}/1.parquet", "partitionValues": {}, "size": 1, "modificationTime": 0}
    commit(tmp_path / "clone", {"add": file | {"dataChange": True}})
    for urls in (
        lambda: snapshots.of(tmp_path / "clone", None, snapshots.Needs(["run", "wcc"], False, {})).urls,
        lambda: [snapshots._iceberg_url(iceberg.scan(), f"{place}/1.parquet")],
    ):
        if url:
            assert urls() == [f"{url}/1.parquet"]
        else:
            with pytest.raises(lockstep.UsageError, match="hdfs://.*through this process"):
                urls()


def test_a_threshold_is_not_compared_in_a_type_that_the_table_no_longer_has(tmp_path, iceberg):
    old = pa.table({"src": [1], "dst": [2], "weight": pa.array([0.95], "float32")})
    widened = iceberg.catalog.create_table("web.scores", old.schema)
    widened.append(old)
    assert components(widened, min_weight=0.95) == {1: 1, 2: 1}
    widened.update_schema().update_column("weight", DoubleType()).commit()

    path = tmp_path / "delta"
    deltalake.write_deltalake(path, old)
    first = (path / "_delta_log" / f"{0:020}.json").read_text().replace("float", "double")
    commit(path, *(it for it in map(json.loads, first.splitlines()) if "metaData" in it))

    for table in widened, deltalake.DeltaTable(path):
        assert lockstep.sssp(table, source=1, workers=1).to_dict()[2] == old["weight"][0].as_py()
        with pytest.raises(lockstep.UsageError, match="narrower floats.*through this process"):
            components(table, min_weight=0.95)


def test_a_delta_table_that_is_partitioned_by_an_end_is_refused_with_advice_that_works(tmp_path):
    deltalake.write_deltalake(tmp_path, ROWS, partition_by=["src"])
    table = deltalake.DeltaTable(tmp_path)
    with pytest.raises(lockstep.UsageError, match="partitions by src"):
        components(table)
    assert set(components(eval(snapshots.THROUGH_DELTA, globals(), {"table": table})).values()) == {1}


def test_deletion_vectors_are_refused_by_name_with_advice_that_works(tmp_path):
    rows = pa.table({"src": range(30), "dst": range(1, 31)})
    deltalake.write_deltalake(tmp_path, rows, configuration={"delta.enableDeletionVectors": "true"})
    assert set(components(tmp_path).values()) == {0}
    lines = (tmp_path / "_delta_log" / f"{0:020}.json").read_text().splitlines()
    add = next(it["add"] for it in map(json.loads, lines) if "add" in it)
    vector = {"storageType": "i", "pathOrInlineDv": VECTOR_OF_ROW_3, "sizeInBytes": 34, "cardinality": 1}
    commit(
        tmp_path,
        {"remove": {"path": add["path"], "dataChange": True}},
        {"add": add | {"deletionVector": vector}},
    )
    table = deltalake.DeltaTable(tmp_path)
    with pytest.raises(lockstep.UsageError, match="deletion vectors"):
        components(table)
    assert set(components(eval(snapshots.THROUGH_DELTA, globals(), {"table": table})).values()) == {0, 4}


def test_an_iceberg_table_gives_the_rows_of_its_snapshot_and_no_replaced_file(iceberg):
    before = iceberg.current_snapshot().snapshot_id
    iceberg.delete("src = 2")
    assert components(iceberg) == WITHOUT_THE_SECOND
    assert set(components(iceberg.scan(snapshot_id=before)).values()) == {1}


def test_an_iceberg_scan_of_some_rows_is_refused_with_advice_that_works(iceberg):
    scan = iceberg.scan("src != 2")
    with pytest.raises(lockstep.UsageError, match="only some rows"):
        components(scan)
    assert components(eval(snapshots.THROUGH_ICEBERG, {"scan": scan})) == WITHOUT_THE_SECOND


def test_an_iceberg_column_that_was_renamed_is_refused_unless_the_graph_does_without_it(iceberg):
    with iceberg.update_schema() as update:
        update.rename_column("day", "date")
    assert set(components(iceberg, columns=["src", "dst"]).values()) == {1}
    for old, new in ("src", "spare"), ("dst", "src"), ("spare", "dst"):
        with iceberg.update_schema() as update:
            update.rename_column(old, new)
    with pytest.raises(lockstep.UsageError, match="renamed"):
        components(iceberg, columns=["src", "dst"])


def test_several_paths_and_an_arrow_dataset_are_one_graph(tmp_path):
    paths = [tmp_path / f"{row}.parquet" for row in range(3)]
    for row, path in enumerate(paths):
        pq.write_table(ROWS.slice(row, 1), path)
    dataset = pyarrow.dataset.dataset(tmp_path).filter(pyarrow.dataset.field("src") != 2)
    assert components([paths[0], str(paths[2])]) == components(dataset) == WITHOUT_THE_SECOND


@program()
def total_weight(vertex: Vertex[float, float], messages):
    vertex.value = sum(edge.weight for edge in vertex.edges)
    vertex.vote_to_halt()


class Sale(NamedTuple):
    target: VertexId
    price: int


@program(edge_properties=Sale)
def takings(vertex: Vertex[int, int], messages):
    vertex.value = sum(sale.price for sale in vertex.edge_properties)
    vertex.vote_to_halt()


def test_a_delta_tables_partitions_count_among_its_columns(tmp_path: Path, cluster: Any) -> None:
    rows = pa.table({"src_id": [1], "dst_id": [2], "minutes": [5]})
    deltalake.write_deltalake(tmp_path, rows, partition_by=["minutes"])
    assert cluster.wcc(tmp_path).to_dict() == {1: 1, 2: 1}
    for run in (
        lambda: cluster.sssp(tmp_path, 1),
        lambda: cluster.wcc(tmp_path, min_weight=2),
        lambda: cluster.pagerank(tmp_path, weighted=True),
        lambda: cluster.prepare(tmp_path, f"{tmp_path}-prepared"),
        lambda: cluster.run(total_weight, tmp_path),
    ):
        with pytest.raises(lockstep.JobError, match='uses weights.*`columns="src_id,dst_id"`'):
            run()


def test_a_weight_that_no_file_has_is_not_taken_from_another_column(tmp_path: Path, cluster: Any) -> None:
    deltalake.write_deltalake(tmp_path, pa.table({"src": [1], "dst": [2], "length": [9.0], "price": [3]}))
    deltalake.DeltaTable(tmp_path).alter.add_columns(deltalake.Field("weight", "double"))
    assert cluster.run(takings, tmp_path).to_dict() == {1: 3, 2: 0}
    with pytest.raises(lockstep.UsageError, match="'weight' is renamed or missing"):
        cluster.sssp(tmp_path, 1)


@pytest.mark.parametrize(
    "root, path, url",
    [
        (
            "s3://crawl/web%20r%C3%A9seau/",
            "day=a%2520b/0.parquet",
            "s3://crawl/web réseau/day=a%20b/0.parquet",
        ),
        ("gs://crawl", "0.parquet", "gs://crawl/0.parquet"),
        ("file:///a%25/", "s3://other/a%20b/0.parquet", "s3://other/a b/0.parquet"),
        ("s3://crawl/clone", "file:/first/0.parquet", "/first/0.parquet"),
    ],
)
def test_the_paths_in_a_delta_log_are_uris(root: str, path: str, url: str) -> None:
    assert snapshots._delta_url(root, path) == url


def another(iceberg: Any, rows: pa.Table, **options: Any) -> Any:
    return iceberg.catalog.create_table("web.others", rows.schema, **options)


def test_an_iceberg_file_is_read_by_its_field_ids(iceberg: Any) -> None:
    other = another(iceberg, ROWS.rename_columns(["dst", "src", "day"]))
    other.add_files([task.file.file_path for task in iceberg.scan().plan_files()])
    with pytest.raises(lockstep.UsageError, match="'src' is renamed"):
        components(other)


@pytest.mark.parametrize("names", [["src", "dst"], ["dst", "src"]])
def test_an_iceberg_file_without_ids_is_read_by_the_name_mapping(
    names: list[str], iceberg: Any, tmp_path: Path
) -> None:
    mapping = [{"field-id": id, "names": [name]} for id, name in enumerate([*names, "day"], 1)]
    table = another(iceberg, ROWS, properties={"schema.name-mapping.default": json.dumps(mapping)})
    pq.write_table(ROWS, tmp_path / "rows.parquet")
    table.add_files([f"{tmp_path}/rows.parquet"])
    if names[0] == "src":
        assert set(components(table).values()) == {1}
    else:
        with pytest.raises(lockstep.UsageError, match="'src' is renamed"):
            components(table)


def test_an_iceberg_property_that_was_renamed_is_refused(iceberg: Any) -> None:
    rows = pa.table({"src": [1], "dst": [2], "price": [120], "net": [100]})
    (table := another(iceberg, rows)).append(rows)
    for old, new in ("price", "gross"), ("net", "price"):
        table.update_schema().rename_column(old, new).commit()
    with pytest.raises(lockstep.UsageError, match="'price' is renamed"):
        lockstep.run(takings, table, columns=["src", "dst"], workers=1)


def test_an_iceberg_name_that_files_escape_keeps_its_role(iceberg: Any, cluster: Any) -> None:
    rows = pa.table({"from-id": [1], "to.id": [2], "edge weight": [5.0], "length": [100.0]})
    (table := another(iceberg, rows)).append(rows)
    for columns in None, rows.column_names[:3]:
        assert cluster.sssp(table, 1, columns=columns).to_dict() == {1: 0, 2: 5}


@pytest.mark.parametrize("transform", [IdentityTransform(), TruncateTransform(4)], ids=str)
def test_an_iceberg_scan_has_the_files_of_its_rows_although_a_partition_is_null(
    transform: Any, iceberg: Any, tmp_path: Path
) -> None:
    rows = pa.table({"src": [1, 2, 3], "dst": [2, 3, 4], "kind": ["link", None, "spam"]})
    table = another(iceberg, rows)
    table.update_spec().add_field("kind", transform).commit()
    for row in range(3):
        pq.write_table(rows.slice(row, 1), file := f"{tmp_path}/{row}.parquet")
        table.add_files([file])
    for condition in (
        "kind != 'junk'",
        "kind not like 'spam%'",
        "kind is null",
        "kind not in ('ad', 'junk')",
    ):
        scan = table.scan(condition)
        snapshot = snapshots.of(scan, None, snapshots.Needs(["run", "wcc"], False, {}))
        sources = [it for url in snapshot.urls for it in pq.ParquetFile(url).read()["src"].to_pylist()]
        assert sorted(sources) == sorted(scan.to_arrow()["src"].to_pylist()), condition


@pytest.mark.parametrize("warehouse", ["warehouse", "file://./warehouse"])
@pytest.mark.usefixtures("temporary")
def test_an_iceberg_warehouse_may_be_relative(warehouse: str) -> None:
    catalog = SqlCatalog("test", uri="sqlite://", warehouse=warehouse)
    catalog.create_namespace("web")
    (table := catalog.create_table("web.links", ROWS.schema)).append(ROWS)
    assert set(components(table).values()) == {1}


@pytest.mark.parametrize("is_list", [False, True])
def test_an_iceberg_manifest_that_is_cut_between_blocks_is_refused(is_list: bool, iceberg: Any) -> None:
    snapshot = iceberg.current_snapshot()
    url = snapshot.manifest_list if is_list else snapshot.manifests(iceberg.io)[0].manifest_path
    content = (file := Path(url.removeprefix("file://"))).read_bytes()
    # The header and each block end with the same marker.
    header, marker, _ = content.partition(content[-16:])
    file.write_bytes(header + marker)
    with pytest.raises(lockstep.UsageError, match="shorter than"):
        components(iceberg)


def test_a_delta_commit_without_its_bytes_is_refused(tmp_path: Path) -> None:
    for row in range(3):
        deltalake.write_deltalake(tmp_path, ROWS.slice(row, 1), mode="append")
    (tmp_path / f"_delta_log/{1:020}.json").write_bytes(b"")
    with pytest.raises(lockstep.UsageError, match="is empty"):
        components(tmp_path)


def test_a_shallow_clone_of_a_delta_table_is_read_from_the_originals_files(tmp_path: Path) -> None:
    original, clone, commit = tmp_path / "original", tmp_path / "clone", f"_delta_log/{0:020}.json"
    deltalake.write_deltalake(original, pa.table({"src": [1], "dst": [2]}))
    actions = [json.loads(line) for line in (original / commit).read_text().splitlines()]
    for added in (it["add"] for it in actions if "add" in it):
        added["path"] = f"file:{original}/{added['path']}"
    (clone / commit).parent.mkdir(parents=True)
    (clone / commit).write_text("\n".join(map(json.dumps, actions)))
    assert lockstep.wcc(clone, workers=1).to_dict() == {1: 1, 2: 1}


def test_a_delta_table_without_pairs_keeps_the_earlier_labels(tmp_path: Path) -> None:
    deltalake.write_deltalake(tmp_path, pa.table({"src": [1], "dst": [2]}).slice(0, 0))
    assert lockstep.wcc(tmp_path, initial={1: 1, 2: 1}, workers=1).to_dict() == {1: 1, 2: 1}


def test_a_built_in_program_that_is_run_by_name_gets_the_weights(tmp_path: Path) -> None:
    deltalake.write_deltalake(tmp_path, pa.table({"src": [1, 1], "dst": [2, 3], "weight": [5.0, 1.0]}))
    ranks = lockstep.run("pagerank", tmp_path, weighted=True, iterations=1, workers=1).to_dict()
    assert ranks[2] - ranks[3] == pytest.approx(0.85 / 3 * (5 - 1) / 6)


def test_only_a_partition_of_numbers_could_hold_the_weights(tmp_path: Path) -> None:
    deltalake.write_deltalake(tmp_path / "days", ROWS, partition_by=["day"])
    assert lockstep.sssp(tmp_path / "days", 1, workers=1).to_dict() == {1: 0, 2: 1, 3: 2, 4: 3}
    roads = pa.table({"src": [1], "dst": [2], "km": [7]})
    deltalake.write_deltalake(tmp_path / "roads", roads, partition_by=["km"])
    with pytest.raises(lockstep.JobError, match="do not say which holds them"):
        lockstep.sssp(tmp_path / "roads", 1, workers=1)


def test_a_table_serves_in_any_role(tmp_path: Path, iceberg: Any, cluster: lockstep.Connection) -> None:
    deltalake.write_deltalake(path := tmp_path / "labels", pa.table({"id": [7, 8, 9], "value": [1, 8, 1]}))
    deltalake.DeltaTable(path).delete("id = 9")
    assert cluster.wcc([(1, 2)], initial=f"file://{path}").to_dict() == {1: 1, 2: 1, 7: 1, 8: 8}
    assert cluster.wcc([(1, 2)], vertices=iceberg, vertex_column="dst").to_dict() == {1: 1, 2: 1, 3: 3, 4: 4}


class Dated(NamedTuple):
    target: VertexId
    at: int


@program(edge_properties=Dated)
def latest(vertex: Vertex[int, int], messages):
    vertex.value = max((edge.at for edge in vertex.edge_properties), default=0)
    vertex.vote_to_halt()


def test_days_do_not_pass_for_the_times_to_which_their_column_was_widened(tmp_path: Path) -> None:
    deltalake.write_deltalake(tmp_path, pa.table({"src": [1], "dst": [2], "at": pa.array([3], pa.date32())}))
    actions = map(json.loads, (tmp_path / "_delta_log" / f"{0:020}.json").read_text().splitlines())
    metadata = next(it["metaData"] for it in actions if "metaData" in it)
    schema, changes = json.loads(metadata["schemaString"]), [{"fromType": "date", "toType": "timestamp_ntz"}]
    schema["fields"][2] |= {"type": "timestamp_ntz", "metadata": {"delta.typeChanges": changes}}
    features = dict.fromkeys(["readerFeatures", "writerFeatures"], ("timestampNtz", "typeWidening"))
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7, **features}
    commit(tmp_path, {"protocol": protocol}, {"metaData": metadata | {"schemaString": json.dumps(schema)}})
    with pytest.raises(lockstep.UsageError, match="'at' has another unit of time"):
        lockstep.run(latest, tmp_path, workers=1)


def test_a_filter_on_a_partition_of_floats_takes_the_rows_that_the_library_reads(iceberg: Any) -> None:
    rows = pa.table({"src": [1, 3], "dst": [2, 4], "share": [0.1, 0.5]})
    table = iceberg.catalog.create_table("web.shares", rows.schema)
    table.update_spec().add_identity("share").commit()
    table.append(rows)
    assert components(table.scan(row_filter=NotEqualTo("share", 0.1))) == {3: 3, 4: 3}


@pytest.mark.parametrize("unit", ["ms", "us", "ns", "int96"])
def test_a_converted_folders_times_do_not_pass_for_the_tables(
    unit: str, tmp_path: Path, cluster: Any
) -> None:
    times = pa.array([1], pa.timestamp("s", "UTC")).cast(pa.timestamp(unit.replace("int96", "ns"), "UTC"))
    (folder := tmp_path / "web links/kind=a b").mkdir(parents=True)
    rows = pa.table({"src": [1], "dst": [2], "at": times})
    pq.write_table(rows, folder / "0 1.parquet", use_deprecated_int96_timestamps=unit == "int96")
    deltalake.convert_to_deltalake(
        folder.parent,
        partition_by=deltalake.Schema([deltalake.Field("kind", "string")]),
        partition_strategy="hive",
    )
    table = deltalake.DeltaTable(folder.parent)
    if unit in ("ms", "ns"):
        with pytest.raises(lockstep.UsageError, match="another unit of time"):
            cluster.run(latest, table)
        table = eval(snapshots.THROUGH_DELTA, globals(), {"table": table})
    assert cluster.run(latest, table).to_dict() == {1: 1_000_000, 2: 0}


def test_a_filter_holds_although_the_catalog_plans_scans_without_residuals(iceberg: Any) -> None:
    tasks = [FileScanTask(task.file) for task in iceberg.scan().plan_files()]
    iceberg.catalog = Mock(RestCatalog, **{"plan_scan.return_value": tasks})
    scan = iceberg.scan("src != 2")
    assert list(scan.plan_files()) == tasks
    with pytest.raises(lockstep.UsageError, match="only some rows"):
        components(scan)


@pytest.mark.parametrize("has_a_summary", [False, True])
def test_a_delta_commit_with_fewer_files_than_were_counted_is_refused(
    has_a_summary: bool, tmp_path: Path
) -> None:
    deltalake.write_deltalake(tmp_path, ROWS, partition_by=["day"])
    (file,) = tmp_path.glob("_delta_log/*.json")
    lines = file.read_text().splitlines(keepends=True)
    if has_a_summary:
        lines = [line for line in lines if "commitInfo" not in line]
        state = {"numFiles": 2, "numMetadata": 1, "numProtocol": 1}
        file.with_suffix(".crc").write_text(json.dumps(state))
    file.write_text("".join(lines))
    assert set(components(tmp_path).values()) == {1}
    file.write_text("".join(lines[:-1]))
    with pytest.raises(lockstep.UsageError, match="damaged"):
        components(tmp_path)


@pytest.mark.parametrize("operation", ["update", "restore"])
def test_a_commit_that_is_cut_before_its_removals_is_refused(tmp_path: Path, operation: str) -> None:
    feed = {"delta.enableChangeDataFeed": "true"}
    deltalake.write_deltalake(tmp_path, pa.table({"src": [1], "dst": [2]}), configuration=feed)
    deltalake.write_deltalake(tmp_path, pa.table({"src": [2], "dst": [3]}), mode="append")
    if operation == "update":
        deltalake.DeltaTable(tmp_path).update({"dst": "1"}, predicate="src = 2")
    else:
        deltalake.DeltaTable(tmp_path).restore(0)
    assert components(tmp_path) == {1: 1, 2: 1}
    file = tmp_path / f"_delta_log/{2:020}.json"
    file.write_text(file.read_text().partition('{"remove"')[0])
    with pytest.raises(lockstep.UsageError, match="damaged"):
        components(tmp_path)


def test_no_operation_of_deltalakes_leaves_a_commit_that_seems_cut(tmp_path: Path) -> None:
    feed = {"delta.enableChangeDataFeed": "true"}
    for mode in "append", "overwrite", "append":
        deltalake.write_deltalake(tmp_path, ROWS, mode=mode, partition_by=["day"], configuration=feed)
    (table := deltalake.DeltaTable(tmp_path)).optimize.compact()
    table.update({"dst": "9"}, predicate="src = 3")
    table.merge(ROWS, "s.src = t.src", source_alias="s", target_alias="t").when_matched_update_all().execute()
    table.delete("src = 2")
    assert components(tmp_path) == WITHOUT_THE_SECOND


@pytest.mark.parametrize("kind", [pa.int64(), pa.timestamp("us")])
def test_a_merge_that_adds_a_column_seems_damaged_only_if_it_lacks_a_file(
    tmp_path: Path, kind: pa.DataType
) -> None:
    deltalake.write_deltalake(tmp_path, pa.table({"src": [1], "dst": [2]}))
    # A time without a zone also changes the protocol.
    rows = pa.table({"src": [2], "dst": [3], "seen": pa.array([5], kind)})
    merge = deltalake.DeltaTable(tmp_path).merge(rows, "s.src = t.src", "s", "t", merge_schema=True)
    merge.when_not_matched_insert_all().execute()
    assert components(tmp_path) == {1: 1, 2: 1, 3: 1}
    file = tmp_path / f"_delta_log/{1:020}.json"
    file.write_text("".join(it for it in file.read_text().splitlines(True) if not it.startswith('{"add"')))
    with pytest.raises(lockstep.UsageError, match="damaged"):
        components(tmp_path)
