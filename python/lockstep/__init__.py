"""Lockstep runs one small per-vertex function on graphs too large for one machine.

    ranks = lockstep.pagerank("links/*.parquet").to_pandas()

Jobs run on a cluster of local processes, or on a real one after `lockstep.connect(store)`.
"""

import importlib as _importlib
import types as _types

from . import client as _client
from .client import Client, Connection, SearchOptions, connect, local
from .decorator import Program, program
from .errors import Error, JobError, QueueFullError, UnavailableError, UsageError
from .folds import Broadcast, Fold, Max, Min, Sum
from .handle import Job
from .job import Options
from .layout import Array, VertexId
from .result import PreparedGraph, Result
from .source import CompileError
from .vertex import Edge, InEdge, Master, Messages, Vertex

bfs = _client.default.bfs
cdlp = _client.default.cdlp
harmonic = _client.default.harmonic
kcore = _client.default.kcore
lcc = _client.default.lcc
louvain = _client.default.louvain
pagerank = _client.default.pagerank
prepare = _client.default.prepare
run = _client.default.run
scc = _client.default.scc
shortest_path = _client.default.shortest_path
sssp = _client.default.sssp
triangles = _client.default.triangles
wcc = _client.default.wcc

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


def __getattr__(name: str) -> _types.ModuleType:
    """Imports `lockstep.ray` on first use, as Ray is optional and slow to import."""
    if name != "ray":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return _importlib.import_module(".ray", __name__)
