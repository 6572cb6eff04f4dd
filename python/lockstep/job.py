"""One job from Python: its tables go to a scratch folder, the cluster runs it, and the tables are removed."""

import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any, Literal, NamedTuple, TypedDict, cast

from . import graphs, inputs, snapshots, spark, tables
from .arguments import (
    check_columns_of_file,
    column_names,
    flag,
    flag_words,
    in_python,
    option_words,
    spelt_columns,
)
from .cluster import Cluster, Request
from .errors import IdTakenError, JobError, UsageError
from .libraries import is_a
from .needs import Needs
from .progress import Progress
from .result import PreparedGraph
from .storage import Location, Scratch, absolute_url, creating

Data = Location | inputs.Table


# The switches in this class and the next are explained beside the command's options of the same names, in
# crates/lockstep/src/args.
class LoadOptions(TypedDict, total=False):
    """What `prepare` and every other job take. Each but `progress` is the command's option of that name."""

    vertices: Data
    """Ids that are vertices even if they are in no edge: files, a table or a list."""
    undirected: bool
    """Count each edge in the other direction too."""
    columns: Sequence[str | int]
    """The names of the source, the target and perhaps the weight. Unnamed columns go by number, from 0."""
    vertex_column: str | int
    """The column of `vertices` that holds the ids."""
    ids: Literal["number", "string", "binary"]
    """What the ids are. By default, numbers, unless the edges are a table of strings."""
    delimiter: str
    """What separates the cells of text. By default, that is judged by the first rows."""
    min_weight: float
    """Leave out the edges that weigh less than this, and keep their vertices."""
    within: Data
    """Keep only these vertices, and the edges between them: files, a table, a list or a `Result`."""
    within_column: str | int
    """The column of `within` that holds the ids."""
    without: Data
    """Leave out these vertices, and their edges. Their neighbours stay vertices."""
    without_column: str | int
    """The column of `without` that holds the ids."""
    reverse: bool
    """Turn each edge round."""
    distinct: bool
    """Count repeated edges once, with their least weight."""
    header: bool
    """Whether text files begin with a header. By default, that is judged by the line."""
    quotes: bool
    """Whether text files are quoted as in CSV. By default they are, unless that is in doubt."""
    workers: int
    """How many workers share the job. By default, all."""
    min_workers: int
    """Pause when fewer workers than this are left. By default, half."""
    job_id: str
    """The job's name in `lockstep status`. The same job under the same name is not run a second time.

    Only a call that has files and `output=` can be the same job as an earlier one.
    """
    wait_for_room: float
    """Seconds to wait, or `math.inf`, if a cluster's queue is full. Then `QueueFullError` is raised."""
    ignore_fstab: bool
    """Accept a path on a disk that `/etc/fstab` lists, although it is not mounted."""
    # Outside a terminal or a notebook this is off; no reason is recorded, and there is no measured gain. Turn
    # it on to follow a script's job in its log. journal/python-package.md says how progress is drawn.
    progress: bool
    """Whether to show progress. By default, in a terminal or a notebook."""


class Options(LoadOptions, total=False):
    """What every program takes."""

    output: Location
    """A new or empty folder in which to keep the result. By default, it lasts as long as the `Result`."""
    initial: Data
    """For PageRank and other programs that can start from given values: a table, a dict or a `Result`."""
    initial_columns: Sequence[str | int]
    """The columns of `initial` that hold the ids and the values."""
    missing_seeds: Literal["fail", "skip"]
    """What to do about `seeds` that are no vertices. By default, the job fails. The report names them."""
    checkpoint_every: int
    """Supersteps between checkpoints, or 0 for none. By default, by their measured cost."""
    max_supersteps: int
    """Fail the job if it has not halted after this many supersteps."""
    priority: int
    """Put the job ahead of those with less, and pause them if it needs their workers. By default 0."""
    strict: bool
    """Keep to strict supersteps, even if the program takes its messages in any order."""
    compress: Literal["auto", "always", "never"]
    """When to compress the values that workers send each other. By default, where that saves time."""
    retry: bool
    """Run the job again if the last one under this `job_id` has failed or was cancelled."""
    repeatable: bool
    """Round no values, so that the same workers give the same bits in every run."""


class OwnTable(NamedTuple):
    """A table that only some programs take, with the user's choice of its columns."""

    role: inputs.Role
    data: Data | None
    columns: Sequence[str | int] | str | int | None


@contextmanager
def staged(
    cluster: Cluster,
    words: list[str],
    edges: Data,
    options: Options,
    result: Scratch | None = None,
    own_tables: Sequence[OwnTable] = (),
    properties: inputs.PropertyNames = inputs.NO_PROPERTIES,
) -> Iterator[tuple[Request, Callable[[JobError], None]]]:
    """Writes the tables, and adds the input and the options to `words`.

    It yields the request, and a function that rewords the job's errors for Python. That is applied to any
    that the block raises. The tables are removed at the end of the block, unless they have been kept.

    `result` is the folder that holds the output, if that is temporary.
    """
    if unknown := options.keys() - Options.__annotations__.keys():
        raise UsageError(
            f"there is no option {min(unknown)!r}; there are {', '.join(Options.__annotations__)}"
        )
    header, quotes, undirected = (
        flag(name, options.get(name)) for name in ("header", "quotes", "undirected")
    )
    ids = options.get("ids") or (edges.report["options"]["ids"] if isinstance(edges, PreparedGraph) else None)
    named: Mapping[str, Any] = options
    of_subgraph = (OwnTable(it, named.get(it.argument), named.get(it.option)) for it in inputs.OF_SUBGRAPH)
    own_tables = [*own_tables, *of_subgraph]
    chosen = {role: options.get(role.option) for role in inputs.ROLES} | {
        it.role: it.columns for it in own_tables
    }
    columns = {role: column_names(role.option, given) for role, given in chosen.items()}
    needs = Needs(words, options.get("min_weight") is not None, properties)
    if is_a(edges, "networkx", "Graph"):
        properties = {role: needs.properties(role) for role in inputs.ROLES}
    graph = graphs.unpack(
        graphs.Graph(edges, options.get("vertices"), undirected),
        columns[inputs.EDGES],
        properties,
        needs.weights,
    )
    written: dict[inputs.Role, tables.Written] = {}
    urls: dict[str, str | list[str]] = {}
    table_names: dict[str, str] = {}
    folders = [result] if result else []

    with ExitStack() as cleanup:
        given = graph.edges, graph.vertices, options.get("initial"), *(it.data for it in own_tables)
        for role, data in zip(chosen, given, strict=True):
            name = role.argument
            data = data if role is inputs.EDGES else snapshots.as_rows(data)
            snapshot = snapshots.of(data, columns[role], needs) if role is inputs.EDGES else None
            if snapshot and not snapshot.urls:
                data, snapshot = snapshot.without_rows(needs), None
            if not snapshot and (paths := _paths_in(data, role)):
                check_columns_of_file(role.option, chosen[role])
                urls[name] = paths
            elif data is not None:
                scratch = cluster.scratch()
                cleanup.callback(scratch.remove)
                folders.append(scratch)
                url = f"{scratch.url}/{name}.{'list' if snapshot else 'parquet'}"
                if snapshot:
                    with creating(url) as file:
                        file.write(snapshot.as_list())
                    url, columns[role] = f"list:{url}", snapshot.schema.names
                    written[role] = tables.Written(snapshot.schema)
                elif spark.writes(data, url):
                    schema = spark.write(data, role, columns[role], url, needs.properties(role))
                    written[role] = tables.Written(schema)
                    # The folder is known to be whole, although Spark skips the numbers of empty partitions.
                    urls[name] = f"{url}/*"
                else:
                    table = cast(inputs.Table, data)
                    written[role] = tables.write(table, role, columns[role], url, needs.properties(role))
                # An error has the table's name in the store, or its URL there.
                spellings = [str(urls.get(name, url)), url]
                in_store = [it.replace(scratch.url, scratch.name, 1) for it in spellings]
                table_names |= dict.fromkeys(in_store + spellings, f"the table `{name}`")
                urls[name] = in_store[0]

        kind = tables.kind_of_ids(written, columns)
        ids = ids or kind
        for role in written:
            # The engine would take a bare number for a position too.
            if names := columns[role]:
                columns[role] = [f"name:{it}" if it.isascii() and it.isdigit() else it for it in names]

        values = {
            name: options.get(name)
            for name in (
                "workers",
                "min_workers",
                "checkpoint_every",
                "max_supersteps",
                "priority",
                "missing_seeds",
                "compress",
                "delimiter",
                "min_weight",
            )
        } | {
            "input": urls.pop("edges", None),
            **urls,
            **{role.option: names and spelt_columns(role, names) for role, names in columns.items()},
            "ids": ids,
            "output": f"{result.name}/result" if result else absolute_url(options["output"]),
        }
        flags = flag_words(
            undirected=graph.undirected,
            reverse=options.get("reverse"),
            distinct=options.get("distinct"),
            ignore_fstab=options.get("ignore_fstab"),
            strict=options.get("strict"),
            repeatable=options.get("repeatable"),
            retry=options.get("retry"),
            header=header,
            no_header=header is False,
            quotes=quotes,
            no_quotes=quotes is False,
            inferred_ids=ids == "string" and not options.get("ids"),
        )
        job_id = options.get("job_id")
        request = Request(
            [*words, *option_words(values), *flags],
            None if job_id is None else str(job_id),
            Progress(options.get("progress")),
            folders,
            _seconds("wait_for_room", options.get("wait_for_room") or 0),
        )

        def reword(error: JobError) -> None:
            message = str(error)
            for url, name in table_names.items():
                message = message.replace(url, name)
            if folders and isinstance(error, IdTakenError):
                message += (
                    ". A call with a table, or without `output=`, is always another job; "
                    "to follow the earlier one, use `lockstep wait`"
                )
            error.args = (in_python(message, chosen),)

        try:
            yield request, reword
        except JobError as error:
            reword(error)
            raise


def _seconds(name: str, given: object) -> float:
    if isinstance(given, bool) or not isinstance(given, int | float) or not given >= 0:
        raise UsageError(f"`{name}` must be a number of seconds, or `math.inf`, and not {given!r}")
    return given


def _paths_in(data: Any, role: inputs.Role) -> list[str]:
    """Returns none unless `data` is a path, or the edges are a list of paths. Other lists hold ids."""
    items = data if role is inputs.EDGES and isinstance(data, list | tuple) else [data]
    are_paths = all(isinstance(it, str | os.PathLike) for it in items)
    return [os.path.expanduser(it) for it in items] if are_paths else []
