"""One job from Python: its tables go to a scratch folder, the cluster runs it, and the tables are removed."""

import os
from collections.abc import Sequence
from contextlib import ExitStack
from typing import Any, Literal, TypedDict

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
    ids: Literal["number", "string"]
    """What the ids are. By default, numbers, unless the edges are a table of strings."""
    header: bool
    """Whether text files begin with a header. By default, that is judged by the line."""
    quotes: bool
    """Whether text files are quoted as in CSV. By default, that is judged by the delimiter."""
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
    initial: Data
    """For PageRank and other programs that can start from given values: ids and numbers, or a `Result`."""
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
    columns, header, ids = options.get("columns"), options.get("header"), options.get("ids")
    if columns is not None:
        columns = columns.split(",") if isinstance(columns, str) else list(map(str, columns))
    inputs = {"edges": edges, "vertices": options.get("vertices"), "initial": options.get("initial")}
    urls, table_names = {}, {}

    with ExitStack() as cleanup:
        for name, data in inputs.items():
            if isinstance(data, str | os.PathLike):
                urls[name] = os.path.expanduser(data)
            elif data is not None:
                scratch = cluster.scratch()
                cleanup.callback(scratch.remove)
                urls[name] = f"{scratch.url}/{name}.parquet"
                table_names[urls[name]] = f"the table `{name}`"
                schema = tables.write(data, columns if name == "edges" else None, urls[name])
                if name == "edges" and tables.has_string_ids(schema):
                    ids = ids or "string"

        values = {name: options.get(name) for name in ("workers", "min_workers", "checkpoint_every")} | {
            "input": urls.get("edges"),
            "vertices": urls.get("vertices"),
            "initial": urls.get("initial"),
            "columns": columns and ",".join(columns),
            "ids": ids,
            "output": absolute_url(options["output"]),
        }
        flags = flag_words(
            undirected=options.get("undirected"),
            strict=options.get("strict"),
            header=header,
            no_header=header is False,
            quotes=options.get("quotes"),
            no_quotes=options.get("quotes") is False,
        )
        progress = Progress(options.get("progress"))
        try:
            return cluster.run([*words, *option_words(values), *flags], options.get("job_id"), progress)
        except JobError as error:
            message = str(error)
            for url, name in table_names.items():
                message = message.replace(url, name)
            raise JobError(message, error.report) from None
