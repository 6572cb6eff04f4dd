"""What a job gives back: its output, which is read only on request, and its report."""

from __future__ import annotations

import atexit
import html
import math
import tempfile
import warnings
from collections.abc import Generator, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, closing, contextmanager, suppress
from dataclasses import dataclass, field
from numbers import Integral, Real
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, cast
from uuid import UUID

import pyarrow as pa
import pyarrow.parquet as pq

from . import spark
from .errors import Error, UnavailableError, UsageError
from .json_values import from_json
from .storage import Scratch, Version, output_digest, reading, versions

if TYPE_CHECKING:
    import pandas
    import polars
    import pyspark.sql

PARTS_AT_ONCE = 16
SHOWN_ROWS = 10


class Result:
    """A row for each vertex, in no particular order: `id`, and `value` or the program's own columns.

    The rows stay in Parquet files at `url` until they are asked for, so they need not fit in memory.
    Whatever takes an Arrow stream takes a result. Unless the job was given `output=`, the files are removed
    by `close`, when nothing refers to the result any more, or when Python exits. A copy of such a
    result, as a process pool makes, has files of its own. Reading raises if a file is gone or has changed.

    `report` is the job's last status, as `lockstep status --json` gives it.
    """

    def __init__(self, url: str, report: dict[str, Any], scratch: Scratch | None) -> None:
        self.url = url
        self.report = report
        self._scratch = scratch
        self._versions: dict[str, Version] = {}
        """Of the job's files, by name, from the first time that this process saw them."""
        # An output may lie where only the workers can reach it.
        with suppress(Error, OSError):
            self._check_folder()

    @property
    def aggregators(self) -> dict[str, Any]:
        """The program's aggregators after the last superstep, by name."""
        found, of_ids = self.report["aggregators"], self.report.get("string_aggregators", ())
        return {name: value if name in of_ids else _with_floats(value) for name, value in found.items()}

    @property
    def aggregator_history(self) -> dict[str, list[Any]]:
        """For a program of your own, each aggregator's value after each superstep, up to 128 KiB in all."""
        found, of_ids = self.report["remarks"]["aggregator_history"], self.report["string_aggregators"]
        return {name: values if name in of_ids else _with_floats(values) for name, values in found.items()}

    @property
    def converged(self) -> bool | None:
        """Whether the job has reached its tolerance, or None if it had none."""
        converged: bool | None = self.report["converged"]
        return converged

    @property
    def schema(self) -> pa.Schema:
        """The columns, for which only the footer of one part is read."""
        with self._reading() as (part, *_), reading(f"{self.url}/{part}", self._versions[part]) as file:
            return pq.read_schema(file)

    def batches(self) -> Generator[pa.RecordBatch, None, None]:
        """Reads the rows a batch at a time."""
        rows = 0
        with self._reading() as parts:
            for part in parts:
                with self._open(part) as file:
                    for batch in pq.ParquetFile(file).iter_batches():
                        rows += batch.num_rows
                        yield batch
        self._check_count(rows)

    def top(self, k: int = 10, *, by: str | None = None, ascending: bool = False) -> pa.Table:
        """Returns the `k` rows with the greatest or least values, in order. It holds one batch at a time.

        `by` names the column, which by default is the first after `id`. Ties go to the smaller id.
        """
        # Importing this takes longer than many a job does.
        import pyarrow.compute as pc

        best = self.schema.empty_table()
        by = by or best.column_names[1]
        if by not in best.column_names or k < 0:
            raise UsageError(f"`k` must be 0 or more, and `by` one of {best.column_names}")
        if _has_json(best.schema.field(by).type):
            raise UsageError(f"the column {by!r} has no order, as it is JSON; annotate the value's type")
        order = [(by, "ascending" if ascending else "descending"), ("id", "ascending")]
        for batch in self.batches():
            rows = pa.concat_tables([best, pa.Table.from_batches([batch])]).combine_chunks()
            try:
                best = rows.take(pc.select_k_unstable(rows, k, order))
            except (pa.ArrowNotImplementedError, pa.ArrowTypeError) as error:
                raise UsageError(f"the column {by!r} has no order: {error}") from None
        return best

    def to_arrow(self) -> pa.Table:
        def read(part: str) -> pa.Table:
            with self._open(part) as file:
                return pq.ParquetFile(file).read()

        with self._reading() as parts, ThreadPoolExecutor(PARTS_AT_ONCE) as pool:
            table = pa.concat_tables(pool.map(read, parts))
        self._check_count(table.num_rows)
        return table

    def to_pandas(self) -> pandas.DataFrame:
        """A column of integers with a null gets one of pandas' nullable types, as floats would round it."""
        import pandas

        table = self.to_arrow()
        frame = table.to_pandas(integer_object_nulls=True)
        for name, column in zip(table.column_names, table.columns, strict=True):
            if column.null_count and pa.types.is_integer(column.type):
                values = column.fill_null(0).to_numpy()
                frame[name] = pandas.arrays.IntegerArray(values, column.is_null().to_numpy(), copy=True)
        return frame

    def to_polars(self) -> polars.DataFrame:
        import polars

        return polars.DataFrame(self.to_arrow())

    def to_spark(self, session: pyspark.sql.SparkSession) -> pyspark.sql.DataFrame:
        """Returns a DataFrame that reads the files, or that holds the rows if Spark may not see those.

        Spark reads temporary files lazily, so they then last until `close`, or until Python exits.
        It reads those of `output=` at once, since another job's files may later take their names.
        """
        if (folder := spark.place(session, self.url)) is None or not spark.can_read(folder, self.schema):
            return spark.from_arrow(session, self.to_arrow())
        with self._reading() as parts:
            if self._scratch is None:
                return spark.read_now(session, folder, parts)
            # Derived frames do not refer to this one, so nothing shows when Spark is finished.
            atexit.register(self.close)
            return spark.read(session, folder, parts)

    def to_dict(self) -> dict[Any, Any]:
        """Gives each id's value, or a dictionary of its columns if it has several.

        With `pairs` or `each_source`, the keys are pairs of a source and an id.
        """
        table = self.to_arrow()
        keys, options = table["id"].to_pylist(), self.report["options"]
        has_pairs = options.get("each-source") == "true" or options.get("pairs")
        if has_pairs and self.report["program"] in ("sssp", "bfs") and "source" in table.column_names:
            keys = list(zip(table["source"].to_pylist(), keys, strict=True))
            table = table.drop_columns("source")
        values = table[1] if table.num_columns == 2 else table.drop_columns("id")
        return dict(zip(keys, _as_python(values), strict=True))

    def path(self, to: Any) -> list[Any]:
        """Gives the vertices of a shortest path from a source to `to`, or none if `to` was not reached.

        The job must have had `predecessors=True`, and no `targets` that leave out part of the path.
        """
        # Importing this takes longer than many a job does.
        import pyarrow.compute as pc

        table = self.to_arrow()
        if "predecessor" not in table.column_names:
            raise UsageError("this result has no predecessors; run the job with `predecessors=True`")
        ids = table["id"].combine_chunks()
        row, options = pc.index(ids, _as_id(to, ids.type)).as_py(), self.report["options"]
        if row < 0 and options.get("targets"):
            raise UsageError(f"this result leaves out {to!r}; run the job without `targets`")
        if row < 0 and options.get("max-distance") is None and options.get("stop-at") is None:
            raise UsageError(f"{to!r} is no vertex of the graph")
        if row < 0 or table["value"][row].as_py() in (math.inf, 2**63 - 1):
            return []
        rows, rows_before = [row], pc.index_in(table["predecessor"], ids).fill_null(-1).to_numpy()
        while (row := rows_before[row]) != rows[-1]:
            if row < 0:
                raise UsageError("this result leaves out part of the path; run the job without `targets`")
            rows.append(row)
        path: list[Any] = ids.take(rows[::-1]).to_pylist()
        return path

    def close(self) -> None:
        """Removes the files now, unless the job was given `output=`."""
        if self._scratch:
            self._scratch.remove()

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object:
        # The stream refers to this result, and so keeps the files.
        reader = pa.RecordBatchReader.from_batches(self.schema, self.batches())
        return reader.__arrow_c_stream__(requested_schema)

    def __reduce__(self) -> tuple[Any, ...]:
        """A temporary result goes with its files, as this process may remove them at any moment."""
        if self._scratch is None:
            return object.__new__, (Result,), vars(self)
        contents = {}
        with self._reading() as parts:
            for part in parts:
                with self._open(part) as file:
                    contents[part] = file.read()
        return _from_contents, (self.report, contents)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __len__(self) -> int:
        rows = self.report.get("rows")
        return int(self.report["vertices"] if rows is None else rows)

    def __repr__(self) -> str:
        return f"<lockstep.Result of {self.report['program']}: {len(self):,} rows at {self.url}>"

    def _repr_html_(self) -> str:
        """A notebook shows the first rows, or why they cannot be read."""
        caption = f"{self.report['program']}: {len(self):,} rows at {self.url}"
        try:
            with closing(self.batches()) as batches:
                first = next(batches, None)
        except Error as error:
            first, caption = None, f"{caption} ({error})"
        rows = ""
        if first is not None:
            rows = _html_row("th", first.schema.names)
            rows += "".join(_html_row("td", it.values()) for it in first.slice(0, SHOWN_ROWS).to_pylist())
        return f"<table><caption>{html.escape(caption)}</caption>{rows}</table>"

    def _open(self, part: str) -> AbstractContextManager[pa.NativeFile]:
        return reading(f"{self.url}/{part}", self._versions[part])

    @contextmanager
    def _reading(self) -> Iterator[list[str]]:
        """Returns the names of the parts, which must be the job's own both before and after they are read."""
        try:
            self._check_folder()
            try:
                yield [name for name in sorted(self._versions) if name != "_SUCCESS"]
            except (OSError, pa.ArrowException):
                self._check_folder()
                raise
            self._check_folder()
        except (OSError, pa.ArrowException) as error:
            raise UnavailableError(f"cannot read the result at {self.url}: {error}") from error

    def _check_folder(self) -> None:
        if self.report.get("program") == "prepare":
            raise UsageError(
                f"{self.url} is in the format of a prepared graph; give it to a job as its edges"
            )
        if (form := self.report["options"].get("output_format", "parquet")) != "parquet":
            raise UsageError(f"a result reads only Parquet; read the {form} files at {self.url} yourself")
        found = versions(self.url)
        if "_SUCCESS" not in found:
            raise UsageError(f"the result at {self.url} was closed or removed; give `output=` to keep one")
        if not self._versions:
            # Another job may have written to a user's folder before this process first saw it.
            digest = None if self._scratch else self.report.get("output_digest")
            if digest and digest != output_digest(self.url):
                raise UsageError(
                    f"files of the result at {self.url} were removed or replaced after its job; "
                    "run the job again"
                )
            parts = [name for name in found if name.startswith("part-") and name.endswith(".parquet")]
            if not parts:
                self._check_count(0)
            self._versions = {name: found[name] for name in ("_SUCCESS", *parts)}
        for name, version in self._versions.items():
            if found.get(name) != version:
                raise UsageError(
                    f"{name} of the result at {self.url} was removed or replaced after its job; "
                    "run the job again"
                )

    def _check_count(self, rows: int) -> None:
        if rows != len(self):
            raise UsageError(
                f"the result at {self.url} has {rows:,} rows, and not {len(self):,}; run the job again"
            )


def finished(url: str, report: dict[str, Any], scratch: Scratch | None, depth: int = 1) -> Result:
    """Returns the result of a job that has just ended. A warning names the line `depth` calls out."""
    if report["converged"] is False:
        warning = f"{report['program']} has not reached its tolerance"
        warnings.warn(warning, RuntimeWarning, stacklevel=2 + depth)
    for warning in report["reading"].get("warnings", ()):
        warnings.warn(warning, stacklevel=2 + depth)
    if (without := report["subgraph"]["without"]) and without["ids"] and not without["vertices"]:
        warnings.warn("no id of `without` is a vertex, so nothing was left out", stacklevel=2 + depth)
    return Result(url, report, scratch)


def _as_id(given: object, kind: pa.DataType) -> pa.Scalar:
    """Takes an id as a result has it, or as an option such as `source` spells it."""
    given = given.as_py() if isinstance(given, pa.Scalar) else given
    with suppress(OverflowError, ValueError):
        if pa.types.is_binary(kind) and isinstance(given, bytes):
            return pa.scalar(given, kind)
        if pa.types.is_binary(kind) and isinstance(given, str | UUID | Integral):
            return pa.scalar(bytes.fromhex(str(given).replace("-", "")), kind)
        if pa.types.is_string(kind) and isinstance(given, str | UUID | Integral):
            return pa.scalar(str(given), kind)
        if pa.types.is_integer(kind) and (
            isinstance(given, str) or isinstance(given, Real) and given % 1 == 0
        ):
            return pa.scalar(int(cast(Any, given)), kind)
    raise UsageError(f"{given!r} is no id of this result, whose ids are of type {kind}")


def _as_python(values: pa.Table | pa.ChunkedArray) -> list[Any]:
    """Arrow would give a map as a list of pairs, and JSON as its text."""
    kind = pa.struct(values.schema) if isinstance(values, pa.Table) else values.type
    items = values.to_pylist(maps_as_pydicts="strict") if pa.types.is_nested(kind) else values.to_pylist()
    return [_decoded(kind, it) for it in items] if _has_json(kind) else list(items)


def _has_json(kind: pa.DataType) -> bool:
    return kind == pa.json_() or any(_has_json(kind.field(nth).type) for nth in range(kind.num_fields))


def _decoded(kind: pa.DataType, item: Any) -> Any:
    if item is None:
        return None
    if pa.types.is_struct(kind):
        return {it.name: _decoded(it.type, item[it.name]) for it in kind}
    if pa.types.is_map(kind):
        return {key: _decoded(kind.item_type, it) for key, it in item.items()}
    if pa.types.is_list(kind):
        return [_decoded(kind.value_type, it) for it in item]
    return from_json(item) if kind == pa.json_() else item


def _html_row(tag: str, cells: Iterable[object]) -> str:
    return "<tr>" + "".join(f"<{tag}>{html.escape(str(cell))}</{tag}>" for cell in cells) + "</tr>"


def _with_floats(value: Any) -> Any:
    """JSON has the floats that are not finite as strings."""
    if isinstance(value, list):
        return [_with_floats(item) for item in value]
    if isinstance(value, dict):
        return {key: _with_floats(item) for key, item in value.items()}
    return float(value) if value in ("inf", "-inf", "NaN") else value


def _from_contents(report: dict[str, Any], contents: dict[str, bytes]) -> Result:
    scratch = Scratch(tempfile.mkdtemp(prefix="lockstep-"))
    for name, content in (contents | {"_SUCCESS": b""}).items():
        Path(scratch.url, name).write_bytes(content)
    return Result(scratch.url, report, scratch)


@dataclass(frozen=True)
class PreparedGraph:
    """A loaded graph that any job takes as its edges, as it would `url`. It stays until you delete it."""

    url: str
    report: dict[str, Any] = field(repr=False)

    def __fspath__(self) -> str:
        return self.url
