"""The files that hold a Delta or Iceberg table's rows now, as the format's own library names them.

The workers read those files as plain Parquet. A table whose rows are not those of its files is refused,
with the name of the feature and a way to read it through the library.
"""

import os
from typing import Any, NamedTuple

import pyarrow as pa

from .errors import UsageError
from .inputs import END_NAMES, Columns, is_a

# With these, each row of each listed file is a row of the table, or a check below finds that it is not.
KNOWN_DELTA_FEATURES = {
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "typeWidening",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantType",
}
THROUGH_DELTA = 'deltalake.QueryBuilder().register("edges", table).execute("select * from edges")'
THROUGH_ICEBERG = "scan.to_arrow_batch_reader()"


class Snapshot(NamedTuple):
    urls: list[str]
    schema: pa.Schema
    """The columns that the job may read."""

    def as_list(self) -> bytes:
        """Returns the text that `--input list:URL` takes."""
        return "".join(f"{url}\n" for url in self.urls).encode()


def of(edges: Any, columns: Columns) -> Snapshot | None:
    """Returns None unless `edges` is a Delta table, the folder of one, or an Iceberg table or scan."""
    if isinstance(edges, str | os.PathLike) and os.path.isdir(f"{os.path.expanduser(edges)}/_delta_log"):
        edges = _open_delta(os.path.expanduser(edges))
    if is_a(edges, "pyiceberg.table", "Table"):
        edges = edges.scan()
    if is_a(edges, "deltalake", "DeltaTable"):
        snapshot = _of_delta(edges, columns)
    elif is_a(edges, "pyiceberg.table", "DataScan"):
        snapshot = _of_iceberg(edges, columns)
    else:
        return None
    if not snapshot.urls:
        raise UsageError("the table has no rows; a graph needs at least one edge")
    return snapshot


def _open_delta(path: str) -> Any:
    try:
        import deltalake
    except ImportError:
        raise UsageError(f"{path} is a Delta Lake table; to read it, `pip install deltalake`") from None
    return deltalake.DeltaTable(path)


def _of_delta(table: Any, columns: Columns) -> Snapshot:
    def refuse(feature: str) -> UsageError:
        return _refusal("Delta", feature, THROUGH_DELTA)

    features, metadata = set(table.protocol().reader_features or ()), table.metadata()
    if unknown := features - KNOWN_DELTA_FEATURES:
        raise refuse(f"the feature {min(unknown)}")
    if metadata.configuration.get("delta.columnMapping.mode", "none") != "none":
        raise refuse("column mapping")
    if "deletionVectors" in features and any(batch.num_rows for batch in table.deletion_vectors()):
        raise refuse("deletion vectors")
    schema = _chosen(pa.schema(table.schema().to_arrow()), columns)
    stored = [name for name in schema.names if name not in metadata.partition_columns]
    # A partition's column is in no file. Without `columns`, the engine would choose among the others.
    names_both_ends = all(any(end.fullmatch(name.lower()) for name in stored) for end in END_NAMES)
    for name in set(schema.names) - set(stored):
        if columns or not names_both_ends or "weight" in name.lower():
            raise refuse(f"partitions by {name}, which may be a column of the graph")
    return Snapshot(table.file_uris(), schema)


def _of_iceberg(scan: Any, columns: Columns) -> Snapshot:
    from pyiceberg.expressions import AlwaysTrue

    def refuse(feature: str) -> UsageError:
        return _refusal("Iceberg", feature, THROUGH_ICEBERG)

    if scan.limit is not None or (tuple(scan.selected_fields) != ("*",) and not columns):
        raise refuse("a scan with a limit, or with `selected_fields` in place of `columns`")
    schema = _chosen(scan.projection().as_arrow(), columns)
    # Iceberg knows a column by its id, and each file keeps the names that it was written with.
    versions = [
        {field.name: field.field_id for field in version.fields if not columns or field.name in columns}
        for version in scan.table_metadata.schemas
    ]
    if any(version != versions[0] for version in versions):
        raise refuse("columns that were renamed, added or dropped (`columns` may choose others)")
    urls = []
    for task in scan.plan_files():
        if task.delete_files:
            raise refuse("delete files or deletion vectors")
        if task.file.file_format != "PARQUET":
            raise refuse(f"files in the format {task.file.file_format.value}")
        if task.residual != AlwaysTrue():
            raise refuse("a filter that takes only some rows of a file")
        url = task.file.file_path
        urls.append("/" + url.removeprefix("file:").lstrip("/") if url.startswith("file:") else url)
    return Snapshot(urls, schema)


def _chosen(schema: pa.Schema, columns: Columns) -> pa.Schema:
    if missing := [name for name in columns or () if name not in schema.names]:
        raise UsageError(f"the table has no column {missing[0]!r}; choose `columns` from {schema.names}")
    return pa.schema(map(schema.field, columns)) if columns else schema


def _refusal(kind: str, feature: str, reader: str) -> UsageError:
    return UsageError(
        f"the workers cannot read this {kind} table's files as they are, since it has {feature}; "
        f"to read its rows through this process, pass `{reader}`"
    )
