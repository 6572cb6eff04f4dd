"""PySpark DataFrames, which Spark writes and reads as Parquet, so that no row passes through Python.

Nothing here imports PySpark unless it is given one of its objects.
"""

import re
from collections.abc import Sequence
from typing import Any

import pyarrow as pa

from . import arrow_types
from .errors import UsageError
from .inputs import Columns, Role, check_names, with_properties
from .libraries import is_a
from .storage import local_path

# Hadoop's name for a place in Azure has the account, which an az:// URL lacks.
HADOOP_SCHEMES = {"s3": "s3a", "s3a": "s3a", "gs": "gs"}
GLOB_CHARACTER = re.compile(r"[\\*?\[\]{}]")
# Spark has no unsigned types, and reads those of Parquet as these.
SIGNED_TYPES = {
    pa.uint8(): pa.int16(),
    pa.uint16(): pa.int32(),
    pa.uint32(): pa.int64(),
    pa.uint64(): pa.decimal128(20, 0),
}


def place(session: Any, url: str) -> str | None:
    """Returns Hadoop's name for a folder, or None if Spark's executors may not see that folder.

    An executor on another machine would write a local path on its own disk. Spark reports no error for that,
    and the folder would lack those rows.
    """
    if (path := local_path(url)) is None:
        scheme, _, rest = url.partition("://")
        return f"{HADOOP_SCHEMES[scheme]}://{rest}" if scheme in HADOOP_SCHEMES else None
    is_remote = is_a(session, "pyspark.sql.connect.session", "SparkSession")
    return None if is_remote or not session.conf.get("spark.master").startswith("local") else f"file://{path}"


def writes(data: Any, url: str) -> bool:
    """Returns whether `data` is a DataFrame that Spark can write to this folder."""
    return is_a(data, "pyspark.sql", "DataFrame") and place(data.sparkSession, url) is not None


def write(frame: Any, role: Role, columns: Columns, url: str, properties: Sequence[str] = ()) -> pa.Schema:
    """Makes `url` a folder of Parquet files. With `columns`, it writes no others but the `properties`."""
    columns = with_properties(columns, properties)
    try:
        check_names(columns, frame.columns, role)
    except ValueError as error:
        raise UsageError(f"cannot read a DataFrame as `{role.argument}`: {error}") from error
    if columns:
        # Without the quotes, Spark would take a dot for a nested field.
        frame = frame.select(["`" + name.replace("`", "``") + "`" for name in columns])
    frame.write.parquet(place(frame.sparkSession, url))
    return pa.schema((it.name, _arrow_type(it.dataType)) for it in frame.schema)


def _arrow_type(kind: Any) -> pa.DataType:
    """A type that Arrow lacks holds no ids, and the job need not read it."""
    from pyspark.sql.pandas.types import to_arrow_type

    try:
        return to_arrow_type(kind, timezone="UTC")
    except TypeError:
        return pa.null()


def can_read(folder: str, schema: pa.Schema) -> bool:
    """Hadoop takes a name with a colon for a scheme as it expands a glob, even one that is escaped."""
    is_scheme = GLOB_CHARACTER.search(folder) and ":" in folder.partition("://")[2]
    return not is_scheme and not _has_twins(pa.struct(schema))


def _has_twins(kind: pa.DataType) -> bool:
    """Spark reads no file in which two fields differ only in case, as `id` and `Id` do."""
    fields = [kind.field(nth) for nth in range(kind.num_fields)]
    return len({it.name.lower() for it in fields}) < len(fields) or any(_has_twins(it.type) for it in fields)


def read(session: Any, folder: str, names: list[str]) -> Any:
    """Returns a DataFrame of these files. It fails if one is gone or damaged, whatever the session allows."""
    # Spark takes every path for a glob.
    folder = GLOB_CHARACTER.sub(r"\\\g<0>", folder)
    reader = session.read.options(ignoreMissingFiles=False, ignoreCorruptFiles=False)
    return reader.parquet(*(f"{folder}/{name}" for name in names))


def read_now(session: Any, folder: str, names: list[str]) -> Any:
    """Returns a DataFrame whose rows the executors hold, so that it never looks at these names again."""
    # Spark would otherwise answer from any frame that was cached for earlier files of these names.
    session.catalog.refreshByPath(folder)
    return read(session, folder, names).localCheckpoint(eager=True)


def from_arrow(session: Any, table: pa.Table) -> Any:
    """Returns a DataFrame of the types that `read` would give."""
    schema = arrow_types.changed(table.schema, _stand_in)
    return session.createDataFrame(table.cast(schema))


def _stand_in(kind: pa.DataType) -> pa.DataType:
    return kind.storage_type if isinstance(kind, pa.JsonType) else SIGNED_TYPES.get(kind, kind)
