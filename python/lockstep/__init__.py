"""Lockstep runs one small per-vertex function on graphs too large for one machine.

    ranks = lockstep.pagerank("links/*.parquet").to_pandas()

Jobs run on a cluster of local processes, or on a real one after `lockstep.connect(store)`.
"""

import importlib as _importlib
import typing as _typing

from .decorator import Program, program
from .errors import Error, JobError, QueueFullError, UnavailableError, UsageError
from .folds import Broadcast, Fold, Max, Min, Sum
from .layout import Array, VertexId
from .source import CompileError
from .vertex import Edge, InEdge, Master, Messages, Vertex

if _typing.TYPE_CHECKING:
    from .client import Client, Connection, SearchOptions, connect, local
    from .client import default as _default
    from .handle import Job
    from .job import Options
    from .result import PreparedGraph, Result

    bfs = _default.bfs
    cdlp = _default.cdlp
    harmonic = _default.harmonic
    kcore = _default.kcore
    lcc = _default.lcc
    louvain = _default.louvain
    pagerank = _default.pagerank
    prepare = _default.prepare
    run = _default.run
    scc = _default.scc
    shortest_path = _default.shortest_path
    sssp = _default.sssp
    triangles = _default.triangles
    wcc = _default.wcc

__all__ = [
    "Array",
    "Broadcast",
    "Client",
    "CompileError",
    "Connection",
    "Edge",
    "Error",
    "Fold",
    "InEdge",
    "Job",
    "JobError",
    "Master",
    "Max",
    "Messages",
    "Min",
    "Options",
    "PreparedGraph",
    "Program",
    "QueueFullError",
    "Result",
    "SearchOptions",
    "Sum",
    "UnavailableError",
    "UsageError",
    "Vertex",
    "VertexId",
    "bfs",
    "cdlp",
    "connect",
    "harmonic",
    "kcore",
    "lcc",
    "local",
    "louvain",
    "pagerank",
    "prepare",
    "program",
    "run",
    "scc",
    "shortest_path",
    "sssp",
    "triangles",
    "wcc",
]


def __getattr__(name: str) -> _typing.Any:
    """Imports the client on first use, since a worker's interpreter needs neither that nor pyarrow.

    Ray is optional, and slow to import too.
    """
    if name == "ray":
        return _importlib.import_module(".ray", __name__)
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    client = _importlib.import_module(".client", __name__)
    globals()[name] = found = getattr(client.default if hasattr(client.Client, name) else client, name)
    return found


def __dir__() -> list[str]:
    return [*{*globals(), *__all__}]
