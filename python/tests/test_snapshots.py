"""Delta and Iceberg tables, and edges that lie in several places."""

import json
from pathlib import Path

import deltalake
import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.sql import SqlCatalog

import lockstep
from lockstep import snapshots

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
    with pytest.raises(lockstep.JobError, match="column"):
        lockstep.sssp(tmp_path, source=1, workers=1)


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
