"""The files that hold a Delta or Iceberg table's rows now, as the format's own library names them.

The workers read those files as plain Parquet. A table whose rows are not those of its files is refused,
with the name of the feature and a way to read it through the library.
"""

import os
import posixpath
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import compress
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import quote, unquote, urlsplit

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow.fs import PyFileSystem

from . import delta_log, naming
from .arguments import in_python
from .errors import JobError, UnavailableError, UsageError
from .inputs import EDGES, Columns
from .libraries import is_a
from .needs import Needs
from .storage import local_path

FILES_AT_ONCE = 32
FIELD_ID = b"PARQUET:field_id"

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
ANOTHER_UNIT = "a file in which the column {!r} has another unit of time"
MISSING = "a file in which the column {!r} is renamed or missing"
NARROWER = "a file in which the column {!r} has narrower floats, which `min_weight` would go by"
# Hadoop and the libraries have several names for each kind of bucket, of which the engine knows one.
SCHEMES = {
    **dict.fromkeys(["s3", "s3a", "s3n"], "s3"),
    **dict.fromkeys(["gs", "gcs"], "gs"),
    **dict.fromkeys(["az", "azure", "abfs", "abfss", "wasb", "wasbs"], "az"),
}
THROUGH_DELTA = 'deltalake.QueryBuilder().register("edges", table).execute("select * from edges")'
THROUGH_ICEBERG = "scan.to_arrow_batch_reader()"


class Snapshot(NamedTuple):
    urls: list[str]
    schema: pa.Schema
    """The source, the target and any weight, under the names that every file has for them."""

    def without_rows(self, needs: Needs) -> pa.Table:
        """Returns a table that stands for a snapshot without files, since a list must name some."""
        properties = [(name, pa.null()) for name in needs.properties(EDGES) if name not in self.schema.names]
        return pa.schema([*self.schema, *properties]).empty_table()

    def as_list(self) -> bytes:
        """Returns the text that `--input list:URL` takes."""
        return "".join(f"{url}\n" for url in self.urls).encode()


def of(edges: Any, columns: Columns, needs: Needs) -> Snapshot | None:
    """Returns None unless `edges` is a Delta table, the folder of one, or an Iceberg table or scan."""
    edges = _opened(edges)
    if is_a(edges, "deltalake", "DeltaTable"):
        return _of_delta(edges, columns, needs)
    return _of_iceberg(edges, columns, needs) if is_a(edges, "pyiceberg.table", "DataScan") else None


def as_rows(data: Any) -> Any:
    """Reads such a table through this process, since only edges can be a list of files. Other data stays."""
    data = _opened(data)
    if is_a(data, "deltalake", "DeltaTable"):
        _check_commits(data)
        return sys.modules["deltalake"].QueryBuilder().register("given", data).execute("select * from given")
    if is_a(data, "pyiceberg.table", "DataScan"):
        with ThreadPoolExecutor(FILES_AT_ONCE) as pool:
            _check_manifests(data, pool)
        return data.to_arrow_batch_reader()
    return data


def _opened(data: Any) -> Any:
    path = local_path(os.path.expanduser(data)) if isinstance(data, str | os.PathLike) else None
    if path and os.path.isdir(f"{path}/_delta_log"):
        return _open_delta(path)
    return data.scan() if is_a(data, "pyiceberg.table", "Table") else data


def _chosen(schema: pa.Schema, columns: Columns, needs: Needs) -> pa.Schema:
    """Chooses by the table's own names, since a file may lack some of them and have others."""
    for name in *(columns or ()), *needs.properties(EDGES):
        if name not in schema.names:
            raise UsageError(f"the table has no column {name!r}, but only {schema.names}")
    if columns:
        return pa.schema(map(schema.field, columns))
    names = naming.of(schema.names)
    chosen = names.weighted_edges if needs.weights() else names.edges
    if isinstance(chosen, str):
        raise JobError(f"the table `edges`: {in_python(chosen, [EDGES])}")
    return pa.schema(map(schema.field, chosen))


def _open_delta(path: str) -> Any:
    try:
        import deltalake
    except ImportError:
        raise UsageError(f"{path} is a Delta Lake table; to read it, `pip install deltalake`") from None
    return deltalake.DeltaTable(path)


def _of_delta(table: Any, columns: Columns, needs: Needs) -> Snapshot:
    features, metadata = set(table.protocol().reader_features or ()), table.metadata()
    if unknown := features - KNOWN_DELTA_FEATURES:
        raise _refuse_delta(f"the feature {min(unknown)}")
    if metadata.configuration.get("delta.columnMapping.mode", "none") != "none":
        raise _refuse_delta("column mapping")
    if "deletionVectors" in features and any(batch.num_rows for batch in table.deletion_vectors()):
        raise _refuse_delta("deletion vectors")
    schema = pa.schema(table.schema().to_arrow())
    schema = _chosen(schema, columns or _ends_beside_partitions(schema, metadata.partition_columns), needs)
    for name in metadata.partition_columns:
        # A partition's values are in the log, and not in the files.
        if name in (*schema.names, *needs.properties(EDGES)):
            raise _refuse_delta(f"partitions by {name}, which is a column of the graph")
    _check_commits(table)
    files = _files_in_log(table)
    urls = [_for_engine(_delta_url(table.table_uri, path), _refuse_delta) for path in files]
    _check_delta_columns(table, files, schema, needs)
    return Snapshot(urls, schema)


def _files_in_log(table: Any) -> dict[str, int]:
    """Gives the time of each path. Those have their escapes, which deltalake decodes before version 1.2."""
    actions = pa.table(table.get_add_actions())
    if not actions.num_rows:
        return {}
    paths: list[str] = actions["path"].to_pylist()
    if sys.modules["deltalake"].__version__.startswith(("1.0.", "1.1.")):
        paths = [quote(path, safe="/:@=") for path in paths]
    return dict(zip(paths, actions["modification_time"].cast("int64").to_pylist(), strict=True))


def _check_delta_columns(table: Any, files: dict[str, int], chosen: pa.Schema, needs: Needs) -> None:
    """A file keeps its columns and their types when the table gains a column or widens one.

    The engine compares the files with each other, so only the oldest and the newest are looked at here.
    """
    whole = pa.schema(table.schema().to_arrow())
    fields = [*chosen, *map(whole.field, needs.properties(EDGES))]
    if not files or len(fields) == 2 and not any(pa.types.is_temporal(it.type) for it in fields):
        return
    oldest, newest = (_schema_of_delta_file(table, end(files, key=files.__getitem__)) for end in (min, max))
    for field in fields:
        if field.name not in oldest.names or field.name not in newest.names:
            raise _refuse_delta(MISSING.format(field.name))
        if _has_another_unit(oldest.field(field.name).type, field.type):
            raise _refuse_delta(ANOTHER_UNIT.format(field.name))
    if needs.has_min_weight and len(chosen) == 3:
        weight = chosen.field(2)
        if any(_is_narrower(it.field(weight.name).type, weight.type) for it in (oldest, newest)):
            raise _refuse_delta(NARROWER.format(weight.name))


def _schema_of_delta_file(table: Any, path: str) -> pa.Schema:
    from deltalake.fs import DeltaStorageHandler

    uri = path if urlsplit(path).scheme else posixpath.join(_as_uri(table.table_uri), path)
    folder, name = posixpath.split(uri)
    try:
        files = PyFileSystem(DeltaStorageHandler(folder, table._storage_options))
        with files.open_input_file(unquote(name)) as file:
            return _schema_in(file)
    except OSError as error:
        raise UnavailableError(f"cannot read the Delta table: {error}") from error


def _is_narrower(stored: pa.DataType, wanted: pa.DataType) -> bool:
    return bool(pa.types.is_floating(stored) and stored.bit_width < wanted.bit_width)


def _for_engine(url: str, refuse: Callable[[str], UsageError]) -> str:
    """On Azure the workers' credentials name the account, which is therefore left out."""
    if url.startswith("/"):
        return url
    scheme, _, rest = url.partition("://")
    if scheme not in SCHEMES:
        raise refuse(f"its files at {scheme}://")
    authority, _, path = rest.partition("/")
    bucket = authority.partition("@")[0] if SCHEMES[scheme] == "az" else authority
    return f"{SCHEMES[scheme]}://{bucket}/{path}"


def _schema_in(file: Any) -> pa.Schema:
    """The engine reads Spark's `INT96` in microseconds."""
    return pq.ParquetFile(file, coerce_int96_timestamp_unit="us").schema_arrow


def _has_another_unit(stored: pa.DataType, wanted: pa.DataType) -> bool:
    return bool(pa.types.is_temporal(wanted)) and getattr(stored, "unit", None) != getattr(
        wanted, "unit", None
    )


def _ends_beside_partitions(schema: pa.Schema, partitions: list[str]) -> Columns:
    """Gives the source and the target, if only partitions that hold no numbers could pass for weights."""
    labels = pa.types.is_string, pa.types.is_temporal, pa.types.is_boolean, pa.types.is_binary
    kept = [it.name for it in schema if not (it.name in partitions and any(test(it.type) for test in labels))]
    names, chosen = naming.of(schema.names), naming.of(kept).weighted_edges
    if isinstance(names.edges, str) or names.weight is not None or isinstance(chosen, str):
        return None
    return [kept[at] for at in chosen]


def _check_commits(table: Any) -> None:
    if (log := local_path(_delta_url(table.table_uri, "_delta_log"))) is not None:
        delta_log.check(Path(log), table)


def _delta_url(root: str, path: str) -> str:
    """The log has escaped URIs, which are relative unless the table is a clone. The engine has no escapes."""
    base, own = urlsplit(_as_uri(root)), urlsplit(path, allow_fragments=False)
    if own.scheme:
        base = own
    whole = unquote(posixpath.join(base.path or "/", own.path))
    return whole if base.scheme == "file" else f"{base.scheme}://{base.netloc}{whole}"


def _as_uri(root: str) -> str:
    """Up to version 1.2, deltalake leaves the scheme out of the URI of a table on a disk."""
    return f"file://{root}" if root.startswith("/") else root


def _of_iceberg(scan: Any, columns: Columns, needs: Needs) -> Snapshot:
    if scan.limit is not None or (tuple(scan.selected_fields) != ("*",) and not columns):
        raise _refuse_iceberg("a scan with a limit, or with `selected_fields` in place of `columns`")
    schema = _chosen(scan.projection().as_arrow(), columns, needs)
    fields = [scan.projection().find_field(name) for name in (*schema.names, *needs.properties(EDGES))]
    try:
        with ThreadPoolExecutor(FILES_AT_ONCE) as pool:
            _check_manifests(scan, pool)
            # A catalog's own plan need not say what is left of the filter, which would then pass for nothing.
            tasks = list((scan.update(catalog=None) if getattr(scan, "catalog", None) else scan).plan_files())
            tasks = list(compress(tasks, pool.map(partial(_takes_all_rows, scan), tasks)))
            found = list(pool.map(partial(_columns_in_file, scan, fields), tasks))
    except OSError as error:
        raise UnavailableError(f"cannot read the Iceberg table: {error}") from error
    is_filtered = needs.has_min_weight and len(schema) == 3
    if is_filtered and any(_is_narrower(it.types[2], schema.types[2]) for it in found):
        raise _refuse_iceberg(NARROWER.format(schema.names[2]))
    names, *others = {tuple(it.names) for it in found} or [tuple(field.name for field in fields)]
    if others or names[len(schema) :] != tuple(needs.properties(EDGES)):
        raise _refuse_iceberg("a column whose name is spelt otherwise in some files")
    stored = pa.schema(field.with_name(name) for field, name in zip(schema, names, strict=False))
    return Snapshot([_iceberg_url(scan, task.file.file_path) for task in tasks], stored)


def _check_manifests(scan: Any, pool: ThreadPoolExecutor) -> None:
    """An Avro file that is cut between two blocks is still valid, and the library then finds fewer files."""
    if (snapshot := scan.snapshot()) is None:
        return
    manifests = snapshot.manifests(scan.io)
    lengths = pool.map(lambda it: len(scan.io.new_input(it.manifest_path)), manifests)
    cut = [
        it.manifest_path for it, length in zip(manifests, lengths, strict=True) if length < it.manifest_length
    ]
    # These counts are optional.
    listed = [count for it in manifests for count in (it.added_files_count, it.existing_files_count)]
    summary = getattr(snapshot.summary, "additional_properties", {})
    if None not in listed and sum(listed) < int(summary.get("total-data-files", 0)):
        cut.append(snapshot.manifest_list)
    if cut:
        raise UsageError(f"the Iceberg table's {cut[0]} is shorter than its metadata says; restore that file")


def _takes_all_rows(scan: Any, task: Any) -> bool:
    """Tells whether the scan has all rows of a file or none of them, and otherwise refuses it."""
    from pyiceberg.expressions import AlwaysTrue
    from pyiceberg.expressions.visitors import bind, extract_field_ids
    from pyiceberg.io.pyarrow import ArrowScan
    from pyiceberg.schema import prune_columns

    if task.delete_files:
        raise _refuse_iceberg("delete files or deletion vectors")
    if task.file.file_format != "PARQUET":
        raise _refuse_iceberg(f"files in the format {task.file.file_format.value}")
    if task.residual == AlwaysTrue():
        metadata = scan.table_metadata
        tested = extract_field_ids(bind(metadata.schema(), scan.row_filter, scan.case_sensitive))
        parts = enumerate(metadata.specs()[task.file.spec_id].fields)
        values = [task.file.partition[nth] for nth, part in parts if part.source_id in tested]
        if not any(value is None or isinstance(value, float) for value in values):
            return True
        # The residual compares nulls and floats in its own way, so only the library's reader can judge these.
        columns = prune_columns(metadata.schema(), tested)
        reader = ArrowScan(metadata, scan.io, columns, scan.row_filter, scan.case_sensitive)
        rows = sum(map(len, reader.to_record_batches([task])))
        if rows in (0, task.file.record_count):
            return rows > 0
    raise _refuse_iceberg("a filter that takes only some rows of a file")


def _columns_in_file(scan: Any, fields: list[Any], task: Any) -> pa.Schema:
    """Iceberg knows a column by its id, and each file keeps the names that it was written with."""
    from pyiceberg.io.pyarrow import schema_to_pyarrow
    from pyiceberg.schema import make_compatible_name

    with scan.io.new_input(task.file.file_path).open() as file:
        stored = _schema_in(file)
    by_id = {int(it.metadata[FIELD_ID]): it.name for it in stored if FIELD_ID in (it.metadata or {})}
    if not by_id:
        mapping = scan.table_metadata.name_mapping() or ()
        by_id = {it.field_id: name for it in mapping for name in stored.names if name in it.names}
    for field in fields:
        # Writers escape a name that is no identifier, so that `edge weight` becomes `edge_x20weight`.
        if by_id.get(field.field_id) not in (field.name, make_compatible_name(field.name)):
            raise _refuse_iceberg(MISSING.format(field.name))
        kind, wanted = stored.field(by_id[field.field_id]).type, schema_to_pyarrow(field.field_type)
        if _has_another_unit(kind, wanted):
            raise _refuse_iceberg(ANOTHER_UNIT.format(field.name))
    return pa.schema(stored.field(by_id[field.field_id]) for field in fields)


def _iceberg_url(scan: Any, location: str) -> str:
    from pyiceberg.io.pyarrow import PyArrowFileIO

    # Before version 0.10, PyIceberg has no default scheme to be told of.
    defaults = [scan.io.properties] if "DEFAULT_SCHEME" in scan.io.properties else []
    scheme, _, path = PyArrowFileIO.parse_location(location, *defaults)
    return os.path.abspath(path) if scheme == "file" else _for_engine(location, _refuse_iceberg)


def _refusal(kind: str, reader: str, feature: str) -> UsageError:
    return UsageError(
        f"the workers cannot read this {kind} table's files as they are, since it has {feature}; "
        f"to read its rows through this process, pass `{reader}`"
    )


_refuse_delta = partial(_refusal, "Delta", THROUGH_DELTA)
_refuse_iceberg = partial(_refusal, "Iceberg", THROUGH_ICEBERG)
