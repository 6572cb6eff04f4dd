"""One job from Python: its tables go to a scratch folder, the cluster runs it, and the tables are removed."""

import os
from collections.abc import Sequence
from contextlib import ExitStack
from typing import Any, TypedDict

from . import tables
from .cluster import Cluster
from .command import flag_words, option_words
from .errors import JobError, UsageError
from .progress import Progress
from .storage import Location, absolute_url

Data = Location | tables.Table


class LoadOptions(TypedDict, total=False):
    """What `prepare` and every other job take. Each but `progress` is the command's option of that name."""

    vertices: Data
    """Ids that are vertices even if they are in no edge: files, a table's first column, or a list."""
    undirected: bool
    """Count each edge in the other direction too."""
    columns: Sequence[str]
    """The names of the source, the target and perhaps the weight. By default, as for files."""
    header: bool
    """Whether text files begin with a header. By default, that is judged by the line."""
    workers: int
    """How many workers share the job. By default, all."""
    min_workers: int
    """Pause when fewer workers than this are left. By default, half."""
    job_id: str
    """The job's name in `lockstep status`."""
    progress: bool
    """Whether to show progress. By default, in a terminal or a notebook."""


class Options(LoadOptions, total=False):
    """What every program takes."""

    output: Location
    """A new or empty folder in which to keep the result. By default, it lasts as long as the `Result`."""
    checkpoint_every: int
    """Supersteps between checkpoints, or 0 for none. By default, by their measured cost."""
    strict: bool
    """Keep to strict supersteps, even if the program takes its messages in any order."""


def run(cluster: Cluster, words: list[str], edges: Data, options: Options) -> dict[str, Any]:
    """Adds the input and the options to `words`, and gives the report of a job that is done."""
    if unknown := options.keys() - Options.__annotations__.keys():
        raise UsageError(
            f"there is no option {min(unknown)!r}; there are {', '.join(Options.__annotations__)}"
        )
    columns = options.get("columns")
    if columns is not None:
        columns = columns.split(",") if isinstance(columns, str) else list(map(str, columns))
    table_names = {}

    with ExitStack() as cleanup:

        def url_of(data: Data, name: str, columns: Sequence[str] | None = None) -> str:
            if isinstance(data, str | os.PathLike):
                return os.path.expanduser(data)
            scratch = cluster.scratch()
            cleanup.callback(scratch.remove)
            url = f"{scratch.url}/{name}.parquet"
            tables.write(data, columns, url)
            table_names[url] = f"the table of {name}"
            return url

        vertices, header = options.get("vertices"), options.get("header")
        values = {name: options.get(name) for name in ("workers", "min_workers", "checkpoint_every")} | {
            "input": url_of(edges, "edges", columns),
            "vertices": None if vertices is None else url_of(vertices, "vertices"),
            "columns": columns,
            "output": absolute_url(options["output"]),
        }
        flags = flag_words(
            undirected=options.get("undirected"),
            strict=options.get("strict"),
            header=header,
            no_header=header is False,
        )
        progress = Progress(options.get("progress"))
        try:
            return cluster.run([*words, *option_words(values), *flags], options.get("job_id"), progress)
        except JobError as error:
            message = str(error)
            for url, name in table_names.items():
                message = message.replace(url, name)
            raise JobError(message, error.report) from None
