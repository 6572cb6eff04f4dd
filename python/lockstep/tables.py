"""Tables in memory, written as Parquet where the workers can read them.

Nothing here chooses among named columns or judges ids. The engine does, so tables and files follow one set
of rules.
"""

import os
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from . import arrow_types, naming
from .errors import UnavailableError, UsageError
from .inputs import EDGES, Columns, Role, Table, as_reader, as_stream, check_names, with_properties
from .libraries import is_a
from .storage import creating

# Workers share a file by its row groups, and hold one at a time.
ROW_GROUP_ROWS = 1 << 18


class Written(NamedTuple):
    schema: pa.Schema
    is_empty: bool = False


def write(table: Table, role: Role, columns: Columns, url: str, properties: Sequence[str] = ()) -> Written:
    """Holds one row group at a time beyond what `table` does.

    With `columns`, it writes no others but the `properties`.
    """
    with _reading(table, role):
        reader, is_empty = _open(table, role, columns, properties), True
        plain = pa.schema(map(_plain, reader.schema))
        bare = arrow_types.changed(plain, lambda kind: kind if _storable(kind) == kind else _as_number(kind))
        schema = arrow_types.changed(plain, _storable)
        if not columns and (of_pandas := (reader.schema.metadata or {}).get(b"pandas")):
            # pandas keeps an index that is a range only here, and it could hold the ids.
            schema = schema.with_metadata({b"pandas": of_pandas})
        if not columns and is_a(table, "lockstep.result", "Result"):
            # The engine then chooses its columns as it would in the job's own files.
            schema = schema.with_metadata({b"lockstep:output": b""})
        try:
            # Ids are too varied for a dictionary to pay.
            with creating(url) as file, pq.ParquetWriter(file, schema, use_dictionary=False) as writer:
                for rows in _row_groups(reader):
                    writer.write_table(rows.cast(bare).cast(schema), ROW_GROUP_ROWS)
                    is_empty = False
        except OSError as error:
            raise UnavailableError(f"cannot write the table to {url}: {error}") from error
    return Written(schema, is_empty)


def rows_of(
    table: Table, role: Role, columns: Columns, properties: Sequence[str] = ()
) -> list[tuple[Any, ...]]:
    """Gives the rows for an uncompiled run: the role's fields in order, and last a list of the `properties`.

    No engine is there to choose among columns, so they must have the role's own names or be chosen.
    """
    with _reading(table, role):
        if isinstance(table, str | os.PathLike):
            raise ValueError("an uncompiled run reads no files; read it into a table first")
        rows = _open(table, role, columns, properties).read_all()
        check_names(properties, rows.column_names, role)
        if properties and role == EDGES and not columns and {"source", "target"} <= {*rows.column_names}:
            columns = ["source", "target", *naming.weights_among(rows.column_names)]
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


def _cells_of(column: pa.ChunkedArray) -> list[Any]:
    (kind,) = arrow_types.changed(pa.schema({"cells": column.type}), _as_number).types
    # A job reads a UUID as its bytes.
    return list(column.cast(pa.binary(16) if kind == pa.uuid() else kind).to_pylist())


def _as_number(kind: pa.DataType) -> pa.DataType:
    """A job reads times as their integers."""
    if not pa.types.is_temporal(kind):
        return kind
    return pa.int32() if kind.bit_width == 32 else pa.int64()


def _storable(kind: pa.DataType) -> pa.DataType:
    """Parquet lacks these units of time, and would convert them. They keep their integers under another."""
    if kind == pa.date64() or pa.types.is_timestamp(kind) and kind.unit == "s":
        return pa.timestamp("ms")
    return pa.time32("ms") if kind == pa.time32("s") else kind


def kind_of_ids(written: Mapping[Role, Written], columns: Mapping[Role, Columns]) -> str | None:
    """Returns "string" or "binary" if the edges hold such ids. Without rows, the next table decides."""
    kinds = {role: _kind_of_table(it.schema, role, columns[role]) for role, it in written.items()}
    if EDGES not in written:
        return None
    return next((kinds[role] for role, it in written.items() if not it.is_empty), kinds[EDGES])


def _kind_of_table(schema: pa.Schema, role: Role, columns: Columns) -> str | None:
    count = 2 if role.has_ends else 1
    chosen = columns or _positions(schema.names, role)
    kinds = {_kind_in(schema.field(it), role) for it in chosen[:count]}
    return kinds.pop() if len(kinds) == 1 else None


def _positions(names: list[str], role: Role) -> list[int]:
    """Gives none if the engine will refuse these names."""
    known = naming.of(names)
    verdicts = [known.undirected_edges] if role.has_ends else [known.vertices, known.values]
    return next((it for it in verdicts if isinstance(it, list)), [])


def _kind_in(ids: pa.Field, role: Role) -> str | None:
    kind = ids.type.value_type if pa.types.is_dictionary(ids.type) else ids.type
    stored = getattr(kind, "storage_type", kind)
    if kind in (pa.string(), pa.large_string(), pa.string_view()):
        return "string"
    if not (
        stored in (pa.binary(), pa.large_binary(), pa.binary_view()) or pa.types.is_fixed_size_binary(stored)
    ):
        return None
    # An extension that this process does not know is named only in the metadata.
    extension = getattr(kind, "extension_name", (ids.metadata or {}).get(b"ARROW:extension:name"))
    if extension not in (None, "arrow.uuid"):
        raise UsageError(
            f"the ids in the column {ids.name!r} of `{role.argument}` are of the type "
            f"{getattr(kind, 'type_name', extension)!r}; cast them to integers, strings or bytes"
        )
    return "binary"


@contextmanager
def _reading(table: Table, role: Role) -> Iterator[None]:
    try:
        yield
    except (pa.ArrowException, OverflowError, TypeError, ValueError) as error:
        raise UsageError(f"cannot read a {type(table).__name__} as `{role.argument}`: {error}") from error


def _open(table: Table, role: Role, columns: Columns, properties: Sequence[str]) -> pa.RecordBatchReader:
    """With `columns`, the reader gives no others but the `properties`."""
    columns = with_properties(columns, properties)
    reader = as_reader(as_stream(table, replace(role, properties=properties), columns))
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
