"""What a job gives back: its output, which is read only on request, and its report."""

from __future__ import annotations

import math
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import fs

from .errors import Error, UnavailableError, UsageError
from .storage import Scratch, locate

if TYPE_CHECKING:
    import pandas
    import polars

REQUESTS_AT_ONCE = 32

Stamp = tuple[int, int]
"""A file's size, and when it was written."""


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
        self._stamps: dict[str, Stamp] = {}
        """Of the job's files, by name, from the first time that this process saw them."""
        self._tags: dict[str, bytes | None] = {}
        """In a bucket, whose times may be whole seconds, the ETag of each part."""
        # An output may lie where only the workers can reach it.
        with suppress(Error, OSError, pa.ArrowException):
            self._check_folder(*locate(url))

    @property
    def aggregators(self) -> dict[str, Any]:
        """The program's aggregators after the last superstep, by name."""
        return {name: _with_floats(value) for name, value in self.report["aggregators"].items()}

    @property
    def converged(self) -> bool | None:
        """Whether the job has reached its tolerance, or None if it had none."""
        converged: bool | None = self.report["converged"]
        return converged

    @property
    def schema(self) -> pa.Schema:
        with self._reading() as (files, parts):
            return pq.read_schema(parts[0], filesystem=files)

    def batches(self) -> Iterator[pa.RecordBatch]:
        """Reads the rows a batch at a time."""
        rows = 0
        with self._reading() as (files, parts):
            for part in parts:
                with pq.ParquetFile(part, filesystem=files) as file:
                    # The caller may take long over a batch, and need not ask for the last.
                    self._check(info := files.get_file_info(part), info.base_name)
                    self._check_tags(files, [part])
                    rows += file.metadata.num_rows
                    yield from file.iter_batches()
        self._check_count(rows)

    def to_arrow(self) -> pa.Table:
        with self._reading() as (files, parts):
            table = pq.read_table(parts, filesystem=files, partitioning=None)
        self._check_count(table.num_rows)
        return table

    def to_pandas(self) -> pandas.DataFrame:
        return self.to_arrow().to_pandas()

    def to_polars(self) -> polars.DataFrame:
        import polars

        return polars.DataFrame(self.to_arrow())

    def to_dict(self) -> dict[Any, Any]:
        """Gives each id's value, or a dictionary of its columns if it has several.

        With `each_source`, the keys are pairs of a source and an id.
        """
        table = self.to_arrow()
        if self.report["options"].get("each-source") == "true" and "source" in table.column_names:
            pairs = zip(table["source"].to_pylist(), table["id"].to_pylist(), strict=True)
            return dict(zip(pairs, table["value"].to_pylist(), strict=True))
        values = table[1] if table.num_columns == 2 else table.drop_columns("id")
        return dict(zip(table["id"].to_pylist(), values.to_pylist(), strict=True))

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
        row = pc.index(ids, to).as_py()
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
        with self._reading() as (files, parts):
            for part in parts:
                with files.open_input_stream(part) as file:
                    contents[Path(part).name] = file.read()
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

    @contextmanager
    def _reading(self) -> Iterator[tuple[fs.FileSystem, list[str]]]:
        """Gives the parts, which must be the job's own both before and after they are read."""
        files, path = locate(self.url)
        try:
            self._check_folder(files, path)
            try:
                yield files, [f"{path}/{name}" for name in sorted(self._stamps) if name != "_SUCCESS"]
            except (OSError, pa.ArrowException):
                self._check_folder(files, path)
                raise
            self._check_folder(files, path)
        except (OSError, pa.ArrowException) as error:
            raise UnavailableError(f"cannot read the result at {self.url}: {error}") from error

    def _check_folder(self, files: fs.FileSystem, path: str) -> None:
        found = {it.base_name: it for it in files.get_file_info(fs.FileSelector(path, allow_not_found=True))}
        if "_SUCCESS" not in found:
            raise UsageError(f"the result at {self.url} was closed or removed; give `output=` to keep one")
        if not self._stamps:
            parts = [name for name in found if name.startswith("part-") and name.endswith(".parquet")]
            if not parts:
                self._check_count(0)
            self._stamps = {name: (found[name].size, found[name].mtime_ns) for name in ("_SUCCESS", *parts)}
        for name in self._stamps:
            self._check(found.get(name), name)
        self._check_tags(files, [f"{path}/{name}" for name in self._stamps if name != "_SUCCESS"])

    def _check_tags(self, files: fs.FileSystem, parts: list[str]) -> None:
        def tag_of(part: str) -> bytes | None:
            with files.open_input_file(part) as file:
                return next((tag for key, tag in file.metadata().items() if key.lower() == "etag"), None)

        if files.type_name == "local":
            return
        with ThreadPoolExecutor(REQUESTS_AT_ONCE) as pool:
            for part, tag in zip(parts, pool.map(tag_of, parts), strict=True):
                if self._tags.setdefault(Path(part).name, tag) != tag:
                    raise self._replaced(Path(part).name)

    def _check(self, file: fs.FileInfo | None, name: str) -> None:
        size, written_ns = self._stamps[name]
        # A bucket may give the time in whole seconds for one file, and more finely in a listing.
        is_same = (
            file is not None
            and file.size == size
            and file.mtime_ns in (written_ns, written_ns - written_ns % 10**9)
        )
        if not is_same:
            raise self._replaced(name)

    def _replaced(self, name: str) -> UsageError:
        return UsageError(
            f"{name} of the result at {self.url} was removed or replaced after its job; run the job again"
        )

    def _check_count(self, rows: int) -> None:
        if rows != len(self):
            raise UsageError(
                f"the result at {self.url} has {rows:,} rows, and not {len(self):,}; run the job again"
            )


def _with_floats(value: Any) -> Any:
    """JSON has the floats that are not finite as strings."""
    if isinstance(value, list):
        return [_with_floats(item) for item in value]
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
