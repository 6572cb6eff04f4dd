"""Tables in memory, written as Parquet where the workers can read them.

Nothing here chooses among named columns or judges ids. The engine does, so tables and files follow one set
of rules.
"""

import os
import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from .errors import UnavailableError, UsageError
from .graphs import WEIGHT_NAMES
from .inputs import EDGES, Columns, Role, Table, as_reader, as_stream, check_names
from .storage import creating

# Workers share a file by its row groups, and hold one at a time.
ROW_GROUP_ROWS = 1 << 18


def write(table: Table, role: Role, columns: Columns, url: str, properties: Sequence[str] = ()) -> pa.Schema:
    """Holds one row group at a time beyond what `table` does. With `columns`, it writes no others.

    The `properties` are written in any case, and left out of the schema that it returns.
    """
    with _reading(table, role):
        reader = _open(table, role, _with_properties(columns, properties))
        schema = pa.schema(map(_plain, reader.schema))
        if not columns and (of_pandas := (reader.schema.metadata or {}).get(b"pandas")):
            # pandas keeps an index that is a range only here, and it could hold the ids.
            schema = schema.with_metadata({b"pandas": of_pandas})
        try:
            # Ids are too varied for a dictionary to pay.
            with creating(url) as file, pq.ParquetWriter(file, schema, use_dictionary=False) as writer:
                for rows in _row_groups(reader):
                    writer.write_table(rows.cast(schema), ROW_GROUP_ROWS)
        except OSError as error:
            raise UnavailableError(f"cannot write the table to {url}: {error}") from error
    return pa.schema(it for it in schema if it.name not in properties)


def rows_of(
    table: Table, role: Role, columns: Columns, properties: Sequence[str] = ()
) -> list[tuple[Any, ...]]:
    """Gives the rows for an uncompiled run: the role's fields in order, and last a list of the `properties`.

    No engine is there to choose among columns, so they must have the role's own names or be chosen.
    """
    with _reading(table, role):
        if isinstance(table, str | os.PathLike):
            raise ValueError("an uncompiled run reads no files; read it into a table first")
        rows = _open(table, role, _with_properties(columns, properties)).read_all()
        check_names(properties, rows.column_names, role)
        if properties and role is EDGES and not columns and {"source", "target"} <= {*rows.column_names}:
            columns = ["source", "target", *_weights_among(rows.column_names)]
        own = [name for name in rows.column_names if name in role.names or not properties]
        names = columns or role.names[: max(len(own), role.required)]
        if not columns and sorted(own) != sorted(names):
            raise ValueError(
                f"an uncompiled run knows only the names {list(role.names)}; "
                f"choose `{role.option}` from {rows.column_names}"
            )
        if not role.required <= len(names) <= len(role.names):
            raise ValueError(f"`{role.option}` must stand for ({', '.join(role.names)})")
        fields = zip(*(_cells_of(rows[name]) for name in [*names, *properties]), strict=True)
        return [(*row[: len(names)], row[len(names) :]) for row in fields]


def _weights_among(names: Sequence[str]) -> list[str]:
    """Gives the columns with the best claim to be the weights. As in a job, `cost` yields to `weight`."""
    known = [name for name in names if re.sub(r"[\W_]", "", name.lower()) in WEIGHT_NAMES]
    return [name for name in known if "weight" in name.lower()] or known


def _cells_of(column: pa.ChunkedArray) -> list[Any]:
    """Gives times as the integers that a job reads."""
    if pa.types.is_temporal(column.type):
        column = column.cast(pa.int32() if column.type.bit_width == 32 else pa.int64())
    return list(column.to_pylist())


def _with_properties(columns: Columns, properties: Sequence[str]) -> Columns:
    return columns and [*columns, *(name for name in properties if name not in columns)]


def kind_of_ids(edges: pa.Schema, columns: Columns) -> str | None:
    """Returns "string" or "binary" if the columns that could be the ends hold such ids.

    A wrong guess fails the job; it changes no answer.
    """
    kinds = [it.value_type if pa.types.is_dictionary(it) else it for it in edges.types]
    is_string = [kind in (pa.string(), pa.large_string(), pa.string_view()) for kind in kinds]
    if _ends_are_among(is_string, kinds, edges, columns):
        return "string"
    stored = [getattr(kind, "storage_type", kind) for kind in kinds]
    binary = pa.binary(), pa.large_binary(), pa.binary_view()
    is_binary = [kind in binary or pa.types.is_fixed_size_binary(kind) for kind in stored]
    return "binary" if _ends_are_among(is_binary, kinds, edges, columns) else None


def _ends_are_among(
    is_marked: list[bool], kinds: list[pa.DataType], edges: pa.Schema, columns: Columns
) -> bool:
    if columns:
        return is_marked[0]
    if sum(is_marked) < 2 or sum(pa.types.is_integer(it) or pa.types.is_decimal(it) for it in kinds) < 2:
        return sum(is_marked) >= 2
    sources = (nth for nth, name in enumerate(edges.names) if name.lower() in ("src", "source", "from"))
    return is_marked[next(sources, 0)]


@contextmanager
def _reading(table: Table, role: Role) -> Iterator[None]:
    try:
        yield
    except (pa.ArrowException, OverflowError, TypeError, ValueError) as error:
        raise UsageError(f"cannot read a {type(table).__name__} as `{role.argument}`: {error}") from error


def _open(table: Table, role: Role, columns: Columns) -> pa.RecordBatchReader:
    """With `columns`, the reader gives no others."""
    reader = as_reader(as_stream(table, role, columns))
    check_names(columns, reader.schema.names, role)
    schema = pa.schema(map(reader.schema.field, columns)) if columns else reader.schema
    return pa.RecordBatchReader.from_batches(schema, _checked_batches(reader, columns, schema))


def _checked_batches(
    reader: pa.RecordBatchReader, columns: Columns, schema: pa.Schema
) -> Iterator[pa.RecordBatch]:
    """Arrow does not check that the batches which a user gives to a reader have the reader's schema."""

    def wanted(fields: pa.Schema) -> list[tuple[str, pa.DataType]]:
        return [(it.name, it.type) for it in fields if not columns or it.name in columns]

    def describe(fields: pa.Schema) -> str:
        return ", ".join(f"{name}: {kind}" for name, kind in wanted(fields))

    declared = wanted(reader.schema)
    try:
        for batch in reader:
            if wanted(batch.schema) != declared:
                raise ValueError(
                    f"its schema has the columns ({describe(reader.schema)}), but one of its batches has "
                    f"({describe(batch.schema)}); give every batch the schema's order and types"
                )
            arrays = (batch.select(columns) if columns else batch).columns
            yield pa.RecordBatch.from_arrays(arrays, schema=schema)
    except OSError as error:
        # This must not pass for a failure to write, since another try would read only the rest.
        raise ValueError(error) from error


def _plain(field: pa.Field) -> pa.Field:
    """Gives the field as it is written to Parquet."""
    # Arrow cannot write a dictionary of string views, which is what Polars's categories are.
    if pa.types.is_dictionary(field.type) and field.type.value_type == pa.string_view():
        return field.with_type(pa.dictionary(field.type.index_type, pa.large_string()))
    # A column of nothing but None has no type, and is a column of missing numbers.
    return field.with_type(pa.int64()) if pa.types.is_null(field.type) else field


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
