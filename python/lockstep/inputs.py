"""What a Python object means as a table of edges, of vertices or of initial values.

An object whose columns have names keeps them, so that the engine chooses among them as it does for a file.
An object without names is read by position if it can mean only one thing. Anything else raises `ValueError`
with what to pass instead.
"""

import io
import os
import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field
from itertools import chain
from typing import Any, Protocol

import numpy
import pyarrow as pa
import pyarrow.compute as pc

from . import naming
from .columns import column, property_column
from .errors import JobError
from .libraries import is_a


class ArrowStream(Protocol):
    """Such as an Arrow table or reader, a pandas or Polars frame, or a DuckDB relation."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


Table = ArrowStream | Mapping[Any, Any] | Iterable[Any]
Columns = Sequence[str] | None


@dataclass(frozen=True)
class Role:
    """What a table is given for."""

    argument: str
    option: str
    """The option that names its columns."""
    names: tuple[str, ...]
    """What its columns are, in order, if it does not name them."""
    required: int
    """How many of those it must have."""
    properties: Sequence[str] = field(default=(), compare=False)
    """The columns that the program reads as properties, where those are known."""

    @property
    def may_be_ids(self) -> bool:
        """Whether a bare list of ids will do."""
        return self.required == 1

    @property
    def may_be_values(self) -> bool:
        """Whether it can give a number to each id, as a dictionary does."""
        return len(self.names) == 2 and not self.has_ends

    @property
    def has_ends(self) -> bool:
        """Whether each row has a source and a target."""
        return self.names[0] == "source"


EDGES = Role("edges", "columns", ("source", "target", "weight"), 2)
VERTICES = Role("vertices", "vertex_column", ("id",), 1)
INITIAL = Role("initial", "initial_columns", ("id", "value"), 2)
ROLES = EDGES, VERTICES, INITIAL
"""Those that every program may have."""
SEEDS = Role("seeds", "seed_columns", ("id", "weight"), 1)
SOURCES = Role("seeds", "seed_columns", ("id",), 1)
TARGETS = Role("targets", "target_column", ("id",), 1)
PAIRS = Role("pairs", "pair_columns", ("source", "target"), 2)
WITHIN = Role("within", "within_column", ("id",), 1)
WITHOUT = Role("without", "without_column", ("id",), 1)
OF_SUBGRAPH = WITHIN, WITHOUT

PropertyNames = Mapping[Role, Sequence[str]]
"""The columns that a program reads as properties, beside those of the role."""
NO_PROPERTIES: PropertyNames = {}

ROW_LABELS = "row label"
"""The column that is made of a pandas index which has no name, but which might hold the ids."""


def _like(role: Role) -> Role:
    """The one of `ROLES` whose advice suits this role."""
    return EDGES if role.has_ends else INITIAL if role.may_be_values else VERTICES


def as_stream(data: Any, role: Role, columns: Columns) -> ArrowStream:
    """With `columns`, columns without names are called "0", "1" and so on, and no shape is ambiguous."""
    data = computed(data)
    _check_no_files(data)
    if is_a(data, "pandas", "DataFrame"):
        return _from_frame(data, role, columns)
    if is_a(data, "pandas", "Series"):
        return _from_series(data, role, columns)
    if is_a(data, "pyarrow.dataset", "Dataset"):
        data = data.scanner().to_reader()
    if is_a(data, "polars", "LazyFrame"):
        data = data.collect()
    # Polars gives these names to the columns of an array, so such a frame is read as an array is.
    if is_a(data, "polars", "DataFrame") and data.columns == [f"column_{nth}" for nth in range(data.width)]:
        if not columns:
            _check_shape(data.height, data.width, role)
        if not set(columns or ()) & set(data.columns):
            return _unnamed(data.get_columns(), role, columns)
    if is_a(data, "polars", "DataFrame") and sys.modules["polars"].Object in data.dtypes:
        return _named(data.to_dict().items(), role, columns)
    if is_a(data, "polars", "Series") or isinstance(data, pa.Array | pa.ChunkedArray):
        return _unnamed([data], role, columns)
    if is_a(data, "pandas", "MultiIndex"):
        return _from_frame(data.to_frame(index=False), role, columns)
    if hasattr(data, "__arrow_c_stream__"):
        return data if columns else _from_stream(data, role)
    if isinstance(data, Mapping) and not is_networkx_view(data):
        return _from_mapping(data, role, columns)
    if hasattr(data, "__array__"):
        array = numpy.asanyarray(data)
        if not columns and not array.dtype.names and _has_labels(data):
            raise ValueError(
                "its labels would be ignored; convert it to pandas, or to NumPy to read it by position"
            )
        return _from_array(array, role, columns)
    if isinstance(data, Iterable) and not isinstance(data, str | bytes):
        if hasattr(data, "description") and hasattr(data, "fetchall"):
            return _from_cursor(data, role, columns)
        return _from_rows(list(data), role, columns)
    raise ValueError("give a path, a URL, an Arrow table, a pandas or Polars frame, or a list of tuples")


def _check_no_files(data: Any) -> None:
    """Lines and paths are strings, and so would pass for ids."""
    if isinstance(data, io.IOBase):
        raise ValueError("it is an open file; give its path")
    if (
        isinstance(data, list | tuple)
        and data
        and all(isinstance(it, str) and os.path.isfile(it) for it in data)
    ):
        raise ValueError(
            "its strings could be ids or the names of files; give a folder or a glob such as '{a.csv,b.csv}' "
            "for the files' rows, or `pyarrow.array(...)` of the ids"
        )


def as_reader(data: ArrowStream) -> pa.RecordBatchReader:
    """A reader of Arrow's own is kept as it is, so its batches may differ from its schema.

    Arrow's C interface would read such a batch's bytes as the schema's types, and make an error of Ctrl-C.
    """
    return data if isinstance(data, pa.RecordBatchReader) else pa.RecordBatchReader.from_stream(data)


def computed(data: Any) -> Any:
    """Gives pandas' own object for a frame or a Series of Dask's, and anything else as it is."""
    return data.compute() if hasattr(type(data), "__dask_graph__") and _has_labels(data) else data


def _has_labels(data: Any) -> bool:
    """Such as a frame or a Series of a library that imitates pandas. A list's `index` is a method."""
    return any(hasattr(data, name) and not callable(getattr(data, name)) for name in ("columns", "index"))


def is_networkx_view(data: Any) -> bool:
    """Such as `graph.nodes` or `graph.edges`, which are mappings but stand for their keys."""
    return type(data).__module__ == "networkx.classes.reportviews"


def has_default_index(data: Any) -> bool:
    """Whether the index of a pandas object only counts its rows."""
    return data.index.names == [None] and data.index.equals(sys.modules["pandas"].RangeIndex(len(data)))


def is_bare_column(series: Any) -> bool:
    """Whether its index holds no ids. That of `value_counts` is no range, even if it is 0, 1, 2 and so on."""
    is_a_range = series.empty or is_a(series.index, "pandas", "RangeIndex")
    return has_default_index(series) and (is_a_range or not _may_be_ids_or_weights(series))


def check_names(wanted: Columns, present: list[str], role: Role) -> None:
    if not present:
        raise ValueError("it has no columns")
    for name in wanted or ():
        if present.count(name) != 1:
            raise ValueError(f"it must have one column {name!r}; choose `{role.option}` from {present}")


def with_properties(columns: Columns, properties: Sequence[str]) -> Columns:
    return columns and [*columns, *(name for name in properties if name not in columns)]


def _named(named: Iterable[tuple[Any, Any]], role: Role, columns: Columns) -> pa.Table:
    names, arrays = zip(*_converted(named, role, columns), strict=True)
    return pa.table(list(arrays), list(names))


def _converted(named: Iterable[tuple[Any, Any]], role: Role, columns: Columns) -> Iterator[tuple[str, Any]]:
    """Converts only the wanted columns, so that the others may hold anything."""
    pairs = [(str(name), values) for name, values in named]
    check_names(columns, [name for name, _ in pairs], role)
    pairs = [(name, values) for name, values in pairs if not columns or name in columns]
    weights = _weights_among([name for name, _ in pairs], role, columns)
    for name, values in pairs:
        if name in role.properties:
            yield name, property_column(values)
        else:
            yield name, column(values, is_weight=name in weights)


def _weights_among(names: list[str], role: Role, columns: Columns) -> Sequence[str]:
    """Gives the columns that the job may take for weights."""
    if role != EDGES:
        return names if role == SEEDS else ()
    if columns:
        return columns[2:]
    return naming.weights_among(names)


def _unnamed(values: Sequence[Any], role: Role, columns: Columns) -> pa.Table:
    if columns:
        return _named(enumerate(values), role, columns)
    if role.has_ends:
        _check_first_row([next(iter(it), None) for it in values], role)
    if not role.required <= len(values) <= len(role.names):
        advice = f"; choose some by number, as in `{role.option}={_numbers(role.required)}`"
        raise ValueError(
            f"its rows have {len(values)} fields without names, where ({', '.join(role.names)}) is expected"
            + (advice if len(values) > role.required else "")
        )
    return _named(zip(role.names, values, strict=False), role, None)


def _check_first_row(row: Sequence[Any], role: Role) -> None:
    """`csv.reader` and a spreadsheet give their header as a row, whose words would become ids."""
    words = [it for it in row if isinstance(it, str)]
    wanted = set(role.names[: 1 + role.has_ends])
    if len(words) >= len(wanted) and wanted <= set(naming.of(words).meanings):
        raise ValueError(
            f"its first row {tuple(row)} could be a header; if it is, pass "
            f"`pandas.DataFrame(rows[1:], columns=rows[0])`, and if it is data, "
            f"pass `{role.option}={_numbers(min(len(row), len(role.names)))}`"
        )


def _numbers(count: int) -> object:
    return 0 if count == 1 else list(range(count))


def _check_shape(rows: int, width: int, role: Role) -> None:
    """Refuses an array that could be an adjacency matrix, or could have a row where a column is expected."""
    if len(role.names) == 1 or width < 2 or rows not in (width, 2, role.required):
        return
    has_rows = f"pass `{role.option}={_numbers(min(width, len(role.names)))}`"
    if role.may_be_values:
        raise ValueError(
            f"it is {rows} x {width}, so the ids could be its first row or its first column; "
            f"pass a dictionary of each id's value, or if each row is an id and a value, {has_rows}"
        )
    meanings = [
        (rows == width, "if it is an adjacency matrix, pass `scipy.sparse.csr_array(matrix)`"),
        (rows == 2, "if its rows are the sources and the targets, pass `dict(source=it[0], target=it[1])`"),
        (True, f"if each row is an edge, {has_rows}"),
    ]
    advice = "; ".join(text for applies, text in meanings if applies)
    raise ValueError(f"it is {rows} x {width}, which can mean more than one graph: {advice}")


def _are_numbers_as_text(names: list[Any]) -> bool:
    """pandas' numbers for columns without names become text in a file or another library."""
    return names == [str(nth) for nth in range(len(names))]


def _from_stream(data: ArrowStream, role: Role) -> pa.RecordBatchReader:
    """If the columns are only numbered, this reads ahead until the shape cannot be a matrix's."""
    reader = as_reader(data)
    if not _are_numbers_as_text(reader.schema.names):
        return reader
    batches, rows, width = [], 0, len(reader.schema)
    for batch in reader:
        batches.append(batch)
        rows += batch.num_rows
        if rows > width:
            return pa.RecordBatchReader.from_batches(reader.schema, chain(batches, reader))
    _check_shape(rows, width, role)
    return pa.RecordBatchReader.from_batches(reader.schema, batches)


def _from_array(array: Any, role: Role, columns: Columns) -> pa.Table:
    if array.dtype.names:
        return _named(((name, array[name]) for name in array.dtype.names), role, columns)
    if array.ndim not in (1, 2):
        raise ValueError(f"it has {array.ndim} dimensions, and a table has two")
    if array.ndim == 1:
        return (
            _from_rows(list(array), role, columns)
            if array.dtype == object
            else _unnamed([array], role, columns)
        )
    if not columns:
        _check_shape(len(array), array.shape[1], role)
    # The rows of a `numpy.matrix` would keep two dimensions.
    return _unnamed(list((array if numpy.ma.isMaskedArray(array) else numpy.asarray(array)).T), role, columns)


def _from_cursor(cursor: Any, role: Role, columns: Columns) -> pa.Table:
    """A database's cursor keeps the names of its columns apart from its rows."""
    # Some drivers have a description only until the last row, and others only after the first.
    description, rows = cursor.description, list(cursor)
    if role == EDGES and not rows:
        raise ValueError(
            "the cursor gives no rows; if an earlier call has read them, run the query again, "
            "and for a graph without edges pass `[]`"
        )
    names = [str(it[0]) for it in description or cursor.description or ()]
    are_bare = set(map(type, rows)) <= {tuple, list} and set(map(len, rows)) == {len(names)}
    # Two columns of one name, as from `select a.id, b.id`, can only go by position.
    is_by_position = len(names) == 2 and names[0] == names[1]
    if columns and not set(columns) <= set(names):
        is_by_position = is_by_position or set(columns) <= set(map(str, range(len(names))))
    if not are_bare or is_by_position:
        return _from_rows(rows, role, columns)
    if not columns and len(set(names)) < len(names):
        raise ValueError(
            f"its rows have the same name twice, in {names}; rename one, or choose by number, "
            f"as in `{role.option}={_numbers(role.required)}`"
        )
    return _named(zip(names, zip(*rows, strict=True), strict=True), role, columns)


def _from_rows(rows: list[Any], role: Role, columns: Columns) -> pa.Table:
    """A tuple is one row. A list of lists may be any array, so it has an array's ambiguities."""
    if not rows:
        return _named(
            ((name, pa.array([], pa.int64())) for name in columns or role.names[: role.required]), role, None
        )
    kinds = set(map(type, rows))
    if all(issubclass(kind, str | bytes) or not hasattr(kind, "__len__") for kind in kinds):
        return _unnamed([rows], role, columns)
    if not kinds <= {tuple, list} and any(
        len(getattr(row, "shape", ())) > 1 for row in rows if not isinstance(row, Sequence)
    ):
        raise ValueError(
            "its items are whole tables, and not rows; join them, as `pandas.concat(it)` does, or pass "
            "them as the batches of a `pyarrow.RecordBatchReader`"
        )
    records = [] if kinds <= {tuple, list} else [_fields_by_name(row) for row in rows]
    named = [record for record in records if record is not None]
    if len(named) == len(rows):
        names = dict.fromkeys(name for record in named for name in record)
        return _named(((name, [record.get(name) for record in named]) for name in names), role, columns)
    is_plain = (issubclass(kind, Sequence) or hasattr(kind, "__array__") for kind in kinds)
    if named or not all(is_plain) or any(issubclass(kind, str | bytes | numpy.generic) for kind in kinds):
        found = " and ".join(sorted(kind.__name__ for kind in kinds))
        raise ValueError(
            f"its rows are of type {found}; make every row a plain tuple, or give every row names"
        )
    widths = set(map(len, rows))
    # A fraction is no id, so `[[1, 0.5]]` is a row.
    is_one_seed = role == SEEDS and len(rows) == 1 and any(isinstance(it, float) and it % 1 for it in rows[0])
    if not columns and not is_one_seed and not all(issubclass(kind, tuple) for kind in kinds):
        _check_shape(len(rows), max(widths), role)
    if role == EDGES and widths == {2, 3}:
        rows = [(*row, None)[:3] for row in rows]
    elif len(widths) > 1:
        raise ValueError(f"some of its rows have {min(widths)} fields and some have {max(widths)}")
    # A tuple is a row that someone has made, and may well begin with a vertex called `node`.
    if not columns and not role.has_ends and isinstance(rows[0], list):
        _check_first_row(rows[0], role)
    return _unnamed(list(zip(*rows, strict=True)), role, columns)


def _fields_by_name(row: Any) -> Mapping[Any, Any] | None:
    """Such as a named tuple, a row of a database's or of Spark's, a pandas Series or a NumPy record."""
    if isinstance(row, Mapping):
        return row
    names = (
        getattr(row, "_fields", None)
        or getattr(row, "__fields__", None)
        or getattr(getattr(row, "dtype", None), "names", None)
    )
    if is_a(row, "pandas", "Series"):
        # One that is labelled by numbers could as well be a column, as an array could.
        names = list(row.index) if any(isinstance(it, str) for it in row.index) else None
    elif names is None and hasattr(row, "keys"):
        names = list(row.keys())
    if names is None:
        return None
    if len(set(names)) < len(names):
        raise ValueError(f"its rows have the same name twice, in {list(names)}")
    return dict(zip(names, row, strict=True))


def _from_mapping(data: Mapping[Any, Any], role: Role, columns: Columns) -> pa.Table:
    if role.may_be_values and all(numpy.isscalar(value) for value in data.values()):
        return _from_rows(list(data.items()), role, None)
    has_names = columns or all(isinstance(name, str) for name in data)
    if not has_names or any(isinstance(it, Mapping | Set) or numpy.isscalar(it) for it in data.values()):
        instead = {
            EDGES: "for each vertex's neighbours, pass `networkx.DiGraph(it)`",
            VERTICES: "for its keys, pass `list(it)`",
            INITIAL: "otherwise it must give each id a number",
        }
        raise ValueError(
            f"a dictionary is read as a list or an array for each column's name; {instead[_like(role)]}"
        )
    indexes = [values.index for values in data.values() if is_a(values, "pandas", "Series")]
    if role == EDGES and not columns:
        data = dict(_converted(data.items(), role, None))
        if _may_have_ids_as_keys(data):
            raise ValueError(
                "its keys could be vertices or the names of columns; for each vertex's neighbours, pass "
                f"`networkx.DiGraph(it)`, and otherwise choose `columns` from {list(data)!s:.60}"
            )
        # A job that ignores direction would take any two names.
        is_all_text = data and all(any(map(len, _texts(it))) for it in data.values())
        if is_all_text and isinstance(naming.of(data).edges, str):
            raise JobError(
                "the table `edges`: its keys could be vertices or the names of columns; for each vertex's "
                'neighbours, pass `networkx.DiGraph(it)`, and otherwise `columns="SOURCE,TARGET[,WEIGHT]"`'
            )
    if not all(index.equals(indexes[0]) for index in indexes):
        raise ValueError("its Series have different indexes; pass `pandas.DataFrame(it)` to align them")
    return _named(data.items(), role, columns)


def _may_have_ids_as_keys(data: Mapping[str, pa.Array | pa.ChunkedArray]) -> bool:
    """Names that only count, such as "0" and "1" or "v1" and "v2", would be read by position."""
    if not data or not all(key[-1:].isdigit() for key in data):
        return False
    if not any(key.isidentifier() or any(map(str.isalpha, key)) for key in data):
        return True
    keys = pa.array(map(str, data), pa.large_string())
    return any(pc.any(pc.is_in(text, keys)).as_py() for it in data.values() for text in _texts(it))


def _texts(values: pa.Array | pa.ChunkedArray) -> Iterator[pa.Array]:
    """Gives the strings of a column, piece by piece, or nothing if it holds something else."""
    for piece in values.chunks if isinstance(values, pa.ChunkedArray) else [values]:
        piece = piece.dictionary if pa.types.is_dictionary(piece.type) else piece
        if piece.type in (pa.string(), pa.large_string(), pa.string_view()):
            yield piece.cast(pa.large_string())


def _from_frame(frame: Any, role: Role, columns: Columns) -> pa.Table:
    """Levels of the index that have names are columns like any other."""
    values = [frame.iloc[:, nth] for nth in range(frame.shape[1])]
    index, is_numbered = frame.index, list(frame.columns) == list(range(len(values)))
    if not columns and role == EDGES and len(index) == len(values) > 1 and set(index) == set(frame.columns):
        raise ValueError(
            "its rows and columns have the same labels, so it could be an adjacency matrix; if it is, pass "
            "`networkx.from_pandas_adjacency(it, networkx.DiGraph)`, and otherwise choose `columns` from "
            f"{list(frame.columns)}"
        )
    if not columns and (index.names == [None] if role.has_ends else has_default_index(frame)):
        if is_numbered or _are_numbers_as_text(list(frame.columns)):
            _check_shape(len(frame), len(values), role)
        if is_numbered:
            return _unnamed(values, role, None)
    if role == SEEDS and not columns and len(values) == 1 and _may_be_ids_or_weights(values[0]):
        (meaning,) = naming.of(frame.columns).meanings
        if meaning == "value" or meaning == "weight" and has_default_index(frame):
            raise ValueError(
                f"its column {frame.columns[0]!r} could hold ids, or the weights of those in its index; "
                'choose it with `seed_columns`, or pass `it.rename_axis("id")`'
            )
    named = list(zip(frame.columns, values, strict=True))
    has_labels = _has_row_labels(frame, role, columns)
    for level, name in enumerate(index.names):
        if name is None and has_labels:
            name = ROW_LABELS if index.nlevels == 1 else f"{ROW_LABELS} {level}"
        if name is None or columns and str(name) not in columns:
            continue
        labels = index.get_level_values(level)
        namesakes = [it for other, it in named if str(other) == str(name)]
        if not all(labels.equals(sys.modules["pandas"].Index(it)) for it in namesakes):
            raise ValueError(
                f"a level of its index and a column are both named {name!r}, and they differ; rename one"
            )
        if not namesakes:
            named.append((name, labels))
    return _named(named, role, columns)


def _has_row_labels(frame: Any, role: Role, columns: Columns) -> bool:
    """Whether an index without a name could hold the ids. It is never taken for anything else."""
    if role.has_ends:
        return frame.index.nlevels > 1
    names = [*frame.columns, *frame.index.names]
    is_bare = is_bare_column(frame.iloc[:, 0]) if frame.shape[1] == 1 else has_default_index(frame)
    return not is_bare and bool(columns or "id" not in naming.of(names).meanings)


def _may_be_ids_or_weights(series: Any) -> bool:
    """Whether a Series has integers, and an index that could be either ids or the numbers of rows."""
    infer = sys.modules["pandas"].api.types.infer_dtype
    kinds = {infer(numpy.asarray(it)) for it in (series, series.index)}
    return series.index.names == [None] and kinds <= {"integer", "decimal"}


def _check_series_of_seeds(series: Any) -> None:
    """pandas makes one Series of the ids `[3, 1]` and the weights `{0: 3, 1: 1}`."""
    known, index = naming.of([series.name]), naming.of(series.index.names)
    is_unclear = _may_be_ids_or_weights(series) and not (is_bare_column(series) and known.hold_vertices[0])
    if known.hold_vertices[0] and any(series.index.names) and not any(index.hold_vertices):
        is_unclear = True
    if not has_default_index(series) if known.meanings == ["id"] else is_unclear:
        raise ValueError(
            "its values could be the ids, or the weights of the ids in its index; "
            "pass `it.to_list()` for ids, or `it.to_dict()` for weights"
        )


def _from_series(series: Any, role: Role, columns: Columns) -> pa.Table:
    """The ids could be its values or its index."""
    if role == SEEDS:
        _check_series_of_seeds(series)
    if role.may_be_ids and is_bare_column(series) and not columns:
        return _unnamed([series], role, None)
    # A column of a frame has a name, and its index is then only the frame's row labels unless it has one too.
    is_indexed_by_id = series.index.name is not None or series.name is None and not has_default_index(series)
    if role.may_be_values and is_indexed_by_id and series.index.nlevels == 1 and not columns:
        return _unnamed([series.index, series], role, None)
    instead = {
        EDGES: "pass a frame, such as `it.reset_index()`",
        VERTICES: "pass `it.index` if that holds the ids, or `it.to_numpy()` if its values are the ids",
        INITIAL: "pass `it.to_dict()` if its index holds the ids, or else a frame with the ids too",
    }
    raise ValueError(f"a Series does not say where its ids are; {instead[_like(role)]}")
