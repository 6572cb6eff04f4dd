"""Tables in memory, written as Parquet where the workers can read them.

Nothing here chooses columns or judges ids. The engine does, so tables and files follow one set of rules.
"""

import sys
from collections.abc import Iterator, Mapping, Sequence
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


Table = ArrowStream | Mapping[str, Any] | Sequence[Any]


def write(table: Table, columns: Sequence[str] | None, url: str) -> None:
    """Holds one row group at a time beyond what `table` does. With `columns`, it writes no others."""
    try:
        reader = _read(table, columns)
        _check_names(columns, reader.schema.names)
        schema = pa.schema(map(reader.schema.field, columns)) if columns else reader.schema
    except (pa.ArrowException, OverflowError, TypeError, ValueError) as error:
        raise UsageError(f"cannot read a {type(table).__name__} as a table: {error}") from error
    files, path = locate(url)
    try:
        if isinstance(files, fs.LocalFileSystem):
            files.create_dir(path.rpartition("/")[0])
        # Ids are too varied for a dictionary to pay.
        with pq.ParquetWriter(path, schema, filesystem=files, use_dictionary=False) as writer:
            for rows in _row_groups(reader):
                writer.write_table(rows.select(columns) if columns else rows, ROW_GROUP_ROWS)
    except OSError as error:
        raise UnavailableError(f"cannot write the table to {url}: {error}") from error


def _read(table: Any, columns: Sequence[str] | None) -> pa.RecordBatchReader:
    pandas, numpy = sys.modules.get("pandas"), sys.modules.get("numpy")
    if pandas and isinstance(table, pandas.DataFrame):
        _check_names(columns, list(map(str, table.columns)))
        # Its own stream would add the index, where it could pass for weights.
        table = pa.Table.from_pandas(table.rename(columns=str), columns=columns, preserve_index=False)
    elif numpy and isinstance(table, numpy.ndarray):
        table = _numbered(list(table.T) if table.ndim == 2 else [table])
    elif isinstance(table, Mapping):
        table = pa.table({name: _column(values) for name, values in table.items()})
    elif isinstance(table, Sequence):
        has_rows = len(table) > 0 and isinstance(table[0], tuple | list)
        table = _numbered(list(zip(*table, strict=True)) if has_rows else [table])
    elif not hasattr(table, "__arrow_c_stream__"):
        raise TypeError(
            "give a path, a URL, an Arrow table, a pandas or Polars DataFrame, or a list of tuples"
        )
    elif not hasattr(table, "columns") and hasattr(table, "dtype"):
        table = _numbered([pa.chunked_array(table)])
    return pa.RecordBatchReader.from_stream(table)


def _check_names(wanted: Sequence[str] | None, present: list[str]) -> None:
    for name in wanted or ():
        if present.count(name) != 1:
            raise ValueError(f"it must have one column {name!r}; choose `columns` from {present}")


def _numbered(columns: list[Any]) -> pa.Table:
    return pa.table({str(number): _column(values) for number, values in enumerate(columns)})


def _column(values: Any) -> pa.Array:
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
