"""Tables in memory, written as Parquet where the workers can read them.

Nothing here chooses columns or judges ids. The engine does, so tables and files follow one set of rules.
"""

import sys
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, Protocol

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import fs

from .errors import UnavailableError, UsageError
from .storage import locate

# Workers share a file by its row groups, and hold one at a time.
ROW_GROUP_ROWS = 1 << 18


class ArrowStream(Protocol):
    """Such as an Arrow table or reader, a pandas or Polars frame, or a DuckDB relation."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


Table = ArrowStream | dict[str, Any] | Iterable[Any]


def write(table: Table, columns: Sequence[str] | None, url: str) -> pa.Schema:
    """Holds one row group at a time beyond what `table` does. With `columns`, it writes no others."""
    try:
        reader = pa.RecordBatchReader.from_stream(_as_stream(table, columns))
        _check_names(columns, reader.schema.names)
        schema = pa.schema(map(_plain, map(reader.schema.field, columns) if columns else reader.schema))
    except (pa.ArrowException, OverflowError, TypeError, ValueError) as error:
        raise UsageError(f"cannot read a {type(table).__name__} as a table: {error}") from error
    files, path = locate(url)
    try:
        if isinstance(files, fs.LocalFileSystem):
            files.create_dir(path.rpartition("/")[0])
        # Ids are too varied for a dictionary to pay.
        with pq.ParquetWriter(path, schema, filesystem=files, use_dictionary=False) as writer:
            for rows in _row_groups(reader):
                writer.write_table((rows.select(columns) if columns else rows).cast(schema), ROW_GROUP_ROWS)
    except OSError as error:
        raise UnavailableError(f"cannot write the table to {url}: {error}") from error
    return schema


def has_string_ids(edges: pa.Schema) -> bool:
    """Goes by the column that looks like the source. A wrong guess fails the job; it changes no answer."""
    named = (field for field in edges if field.name.lower() in ("src", "source", "from"))
    kind = next(named, edges.field(0)).type
    kind = kind.value_type if pa.types.is_dictionary(kind) else kind
    return kind in (pa.string(), pa.large_string(), pa.string_view())


def _as_stream(table: Any, columns: Sequence[str] | None) -> ArrowStream:
    if _is_a(table, "pandas", "DataFrame"):
        _check_names(columns, list(map(str, table.columns)))
        # Its own stream would add the index, where it could pass for weights.
        return pa.Table.from_pandas(table.rename(columns=str), columns=columns, preserve_index=False)
    if (
        _is_a(table, "pandas", "Series")
        or _is_a(table, "polars", "Series")
        or isinstance(table, pa.ChunkedArray)
    ):
        return _numbered([pa.chunked_array(table)])
    if _is_a(table, "polars", "LazyFrame"):
        return table.collect()
    if _is_a(table, "numpy", "ndarray"):
        return _numbered(list(table.T) if table.ndim == 2 else [table])
    if hasattr(table, "__arrow_c_stream__"):
        return table
    if isinstance(table, dict):
        return pa.table({name: _column(values) for name, values in table.items()})
    if isinstance(table, Iterable):
        rows = list(table)
        return _numbered(
            list(zip(*rows, strict=True)) if rows and isinstance(rows[0], tuple | list) else [rows]
        )
    raise TypeError("give a path, a URL, an Arrow table, a pandas or Polars frame, or a list of tuples")


def _is_a(table: Any, module: str, name: str) -> bool:
    """Imports nothing, as the module need not be installed."""
    return isinstance(table, getattr(sys.modules.get(module), name, ()))


def _check_names(wanted: Sequence[str] | None, present: list[str]) -> None:
    if not present:
        raise ValueError("it has no columns")
    for name in wanted or ():
        if present.count(name) != 1:
            raise ValueError(f"it must have one column {name!r}; choose `columns` from {present}")


def _plain(field: pa.Field) -> pa.Field:
    """Arrow cannot write a dictionary of string views, which is what Polars's categories are."""
    if pa.types.is_dictionary(field.type) and field.type.value_type == pa.string_view():
        return field.with_type(pa.dictionary(field.type.index_type, pa.large_string()))
    return field


def _numbered(columns: list[Any]) -> pa.Table:
    return pa.table({str(number): _column(values) for number, values in enumerate(columns)})


def _column(values: Any) -> pa.Array | pa.ChunkedArray:
    if isinstance(values, pa.ChunkedArray):
        return values
    try:
        return pa.array(values)
    except OverflowError:
        # Arrow takes Python's integers for signed, but ids go up to 2^64 - 1.
        return pa.array(values, pa.uint64())


def _row_groups(reader: pa.RecordBatchReader) -> Iterator[pa.Table]:
    batches, rows = [], 0
    for batch in reader:
        batches.append(batch)
        rows += batch.num_rows
        if rows >= ROW_GROUP_ROWS:
            yield pa.Table.from_batches(batches)
            batches, rows = [], 0
    if rows:
        yield pa.Table.from_batches(batches)
