"""What a job gives back: its output, which is read only on request, and its report."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Self

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import fs

from .errors import UsageError
from .storage import Scratch, locate

if TYPE_CHECKING:
    import pandas
    import polars


class Result:
    """A row for each vertex, in no particular order: `id`, and `value` or the program's own columns.

    The rows stay in Parquet files at `url` until they are asked for, so they need not fit in memory.
    Whatever takes an Arrow stream takes a result. Unless the job was given `output=`, the files are removed
    by `close`, when nothing refers to the result any more, or when Python exits.

    `report` is the job's last status, as `lockstep status --json` gives it.
    """

    def __init__(self, url: str, report: dict[str, Any], scratch: Scratch | None) -> None:
        self.url = url
        self.report = report
        self._scratch = scratch

    @property
    def schema(self) -> pa.Schema:
        files, parts = self._parts()
        return pq.read_schema(parts[0], filesystem=files)

    def batches(self) -> Iterator[pa.RecordBatch]:
        """Reads the rows a batch at a time."""
        files, parts = self._parts()
        for part in parts:
            with pq.ParquetFile(part, filesystem=files) as file:
                yield from file.iter_batches()

    def to_arrow(self) -> pa.Table:
        files, parts = self._parts()
        return pq.read_table(parts, filesystem=files, partitioning=None)

    def to_pandas(self) -> pandas.DataFrame:
        return self.to_arrow().to_pandas()

    def to_polars(self) -> polars.DataFrame:
        import polars

        return polars.DataFrame(self.to_arrow())

    def to_dict(self) -> dict[Any, Any]:
        """Gives each id's value, or a dictionary of its columns if it has several."""
        table = self.to_arrow()
        values = table[1] if table.num_columns == 2 else table.drop_columns("id")
        return dict(zip(table["id"].to_pylist(), values.to_pylist(), strict=True))

    def close(self) -> None:
        """Removes the files now, unless the job was given `output=`."""
        if self._scratch:
            self._scratch.remove()

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object:
        # The stream refers to this result, and so keeps the files.
        reader = pa.RecordBatchReader.from_batches(self.schema, self.batches())
        return reader.__arrow_c_stream__(requested_schema)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __len__(self) -> int:
        return int(self.report["vertices"])

    def __repr__(self) -> str:
        return f"<lockstep.Result of {self.report['program']}: {len(self):,} vertices at {self.url}>"

    def _parts(self) -> tuple[fs.FileSystem, list[str]]:
        files, path = locate(self.url)
        found = files.get_file_info(fs.FileSelector(path, allow_not_found=True))
        if not any(file.base_name == "_SUCCESS" for file in found):
            raise UsageError(f"the result at {self.url} was closed or removed; give `output=` to keep one")
        return files, sorted(file.path for file in found if file.extension == "parquet")


@dataclass(frozen=True)
class PreparedGraph:
    """A loaded graph that any job takes as its edges, as it would `url`. It stays until you delete it."""

    url: str
    report: dict[str, Any] = field(repr=False)

    def __fspath__(self) -> str:
        return self.url
