"""The backend that NetworkX calls for `backend="lockstep"`.

Each public function has the name, the defaults, the results and the exceptions of NetworkX's own. Nodes are
numbered in the graph's order for the job, so they may be any hashable objects. A case that Lockstep cannot
compute as NetworkX defines it raises `NotImplementedError`, on which NetworkX tries its next backend.
"""

import math
import sys
import warnings
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from numbers import Integral
from typing import Any, TypeVar

import networkx as nx
import numpy
import pyarrow as pa
from numpy.typing import NDArray

from . import networkx_edges, networkx_graphs
from .client import default as _client
from .errors import UsageError
from .networkx_edges import Edges
from .result import Result

Node = Hashable
Value = TypeVar("Value")
Weight = Hashable | Callable[[Node, Node, Any], Any]

LEAST_TOLERANCE = 1e-13
"""The engine refuses a lower one, since rounding would decide where the job stops."""
MOST_WEIGHT = sys.float_info.max / 4
"""No sum of weights overflows if they add up to less, even where each edge counts at both ends."""


def convert_from_nx(graph: Any, **_: Any) -> Any:
    """The graph stands for itself, so that a weight which is assigned later is read. See `networkx_edges`."""
    if flaw := networkx_graphs.flaw(graph):
        raise NotImplementedError(f"Lockstep cannot copy this graph, since {flaw}")
    return graph


def convert_to_nx(result: Any, **_: Any) -> Any:
    return result


def pagerank(
    G: Any,
    alpha: float = 0.85,
    personalization: Mapping[Node, float] | None = None,
    max_iter: int = 100,
    tol: float = 1e-6,
    nstart: Mapping[Node, float] | None = None,
    weight: Hashable = "weight",
    dangling: Mapping[Node, float] | None = None,
) -> dict[Node, float]:
    if not G:
        return {}
    if dangling is not None or not 0 <= alpha < 1 or len(G) * tol < LEAST_TOLERANCE:
        raise NotImplementedError("Lockstep takes no `dangling`, `alpha` of 1, or `tol` below 1e-13 / N")
    seeds = None if personalization is None else _shares(G, personalization)
    # NetworkX divides a start of zeros by its sum, and then never converges.
    if max_iter < 1 or nstart is not None and not any(nstart.get(node, 0) for node in G):
        raise nx.PowerIterationFailedConvergence(max_iter)
    # NetworkX starts from equal ranks even with a personalization, and the engine would start from that.
    initial = _shares(G, dict.fromkeys(G, 1) if nstart is None else nstart)
    edges = networkx_edges.both_ways(G).weighed_by(weight)
    with (
        warnings.catch_warnings(action="ignore", category=RuntimeWarning),
        _run(
            _client.pagerank,
            G,
            edges,
            damping=alpha,
            iterations=max_iter,
            tolerance=len(G) * tol,
            weighted=any(it != 1 for it in edges.data),
            seeds=seeds,
            initial=initial,
        ) as result,
    ):
        if not result.converged:
            raise nx.PowerIterationFailedConvergence(max_iter)
        return _by_node(G, result)


def multi_source_dijkstra_path_length(
    G: Any, sources: Iterable[Node], cutoff: float | None = None, weight: Weight = "weight"
) -> dict[Node, float]:
    if not sources:
        raise ValueError("there are no sources")
    _check_cutoff(cutoff)
    edges = _weighted_edges(G, weight)
    distances = _distances(_client.sssp, G, edges, list(sources), cutoff)
    if not all(issubclass(kind, Integral) for kind in set(map(type, edges.data))):
        return distances
    return {node: int(distance) for node, distance in distances.items()}


def single_source_dijkstra_path_length(
    G: Any, source: Node, cutoff: float | None = None, weight: Weight = "weight"
) -> dict[Node, float]:
    return multi_source_dijkstra_path_length(G, [source], cutoff, weight)


def single_source_shortest_path_length(G: Any, source: Node, cutoff: float | None = None) -> dict[Node, int]:
    _check_cutoff(cutoff)
    edges = networkx_edges.from_each_end(G)._replace(data=[])
    # NetworkX takes another hop for as long as it is short of the cutoff.
    hops = math.ceil(cutoff) if cutoff is not None and math.isfinite(cutoff) else cutoff
    return _distances(_client.bfs, G, edges, [source], hops)


def dijkstra_path(G: Any, source: Node, target: Node, weight: Weight = "weight") -> list[Node]:
    if target is None:
        raise NotImplementedError("Lockstep finds the path to one target")
    (start,), nodes, path = _numbers_of_sources(G, [source]), list(G), []
    if target in G:
        path = _run(_client.shortest_path, G, _weighted_edges(G, weight), start, nodes.index(target))
    if not path:
        raise nx.NetworkXNoPath(f"no path leads from {source!r} to {target!r}")
    return [nodes[number] for number in path]


def connected_components(G: Any) -> Iterator[set[Node]]:
    return _groups(_values(_client.wcc, G))


weakly_connected_components = connected_components


def strongly_connected_components(G: Any) -> Iterator[set[Node]]:
    return _groups(_values(_client.scc, G))


def clustering(G: Any, nodes: Any = None, weight: Hashable = None) -> float | dict[Node, float]:
    if G.is_directed() or G.is_multigraph() or weight is not None:
        raise NotImplementedError("Lockstep has this coefficient only for a Graph without weights")
    return _chosen(G, nodes, _values(_client.lcc, G, undirected=True))


def triangles(G: Any, nodes: Any = None) -> int | dict[Node, int]:
    if G.is_multigraph():
        raise NotImplementedError("Lockstep counts triangles only in a Graph")
    return _chosen(G, nodes, _values(_client.triangles, G))


def core_number(G: Any) -> dict[Node, int]:
    if nx.number_of_selfloops(G):
        raise nx.NetworkXNotImplemented("Input graph has self loops, so its core numbers are not defined")
    if G.is_directed():
        raise NotImplementedError("Lockstep counts a neighbour once, even if it is linked both ways")
    return _values(_client.kcore, G)


def louvain_communities(
    G: Any,
    weight: Hashable = "weight",
    resolution: float = 1,
    threshold: float = 1e-7,
    max_level: int | None = None,
    seed: Any = None,
) -> list[set[Node]]:
    if G.is_directed() or threshold > 1e-7 or max_level is not None or not 0 <= resolution < math.inf:
        raise NotImplementedError(
            "Lockstep runs all levels, on an undirected graph, at a resolution of 0 or more"
        )
    if not G:
        return []
    edges = networkx_edges.once(G).weighed_by(weight)
    # A call that is declined must leave the generator to NetworkX as it was.
    _as_floats(edges.data)
    seed = nx.utils.create_py_random_state(seed).randrange(2**32)
    with _run(_client.louvain, G, edges, resolution=resolution, weighted=True, seed=seed) as result:
        return list(_groups(_by_node(G, result)))


def _chosen(graph: Any, nodes: Any, values: dict[Node, Value]) -> Value | dict[Node, Value]:
    """Returns the value of one node, or the values of several, or all of them for None."""
    return values[nodes] if nodes in graph else {node: values[node] for node in graph.nbunch_iter(nodes)}


def _run(program: Callable[..., Any], graph: Any, edges: Edges, *args: Any, **options: Any) -> Any:
    """Runs a job on these edges, whose data are their weights if they have any."""
    table = {"source": edges.sources, "target": edges.targets}
    table |= {"weight": _as_floats(edges.data)} if edges.data else {}
    try:
        return program(pa.table(table), *args, vertices=numpy.arange(len(graph)), **options)
    except UsageError as error:
        raise NotImplementedError(f"Lockstep does not take these arguments: {error}") from error


def _as_floats(weights: list[Any]) -> NDArray[Any]:
    for kind in set(map(type, weights)):
        # NumPy counts its durations among the integers.
        if not issubclass(kind, Integral | float | numpy.floating) or issubclass(kind, numpy.timedelta64):
            raise NotImplementedError(f"Lockstep needs integers or floats, not a {kind.__name__}")
    try:
        floats = numpy.fromiter(map(float, weights), numpy.float64, len(weights))
    except OverflowError as error:
        raise NotImplementedError("Lockstep needs weights that fit a 64-bit float") from error
    for weight in floats[~(numpy.isfinite(floats) & (floats >= 0))][:1]:
        raise NotImplementedError(f"Lockstep needs finite weights of 0 or more, not {weight}")
    with numpy.errstate(over="ignore"):
        if floats.sum() >= MOST_WEIGHT:
            raise NotImplementedError("the sum of these weights could overflow")
    return floats


def _check_cutoff(cutoff: Any) -> None:
    """The engine compares distances with a 64-bit float, and NetworkX with the cutoff's own type."""
    is_exact_integer = isinstance(cutoff, Integral) and abs(int(cutoff)) <= 2**53
    if not (cutoff is None or is_exact_integer or isinstance(cutoff, float) and not math.isnan(cutoff)):
        raise NotImplementedError(f"Lockstep needs a cutoff that is a 64-bit float exactly, not {cutoff!r}")


def _by_node(graph: Any, result: Result) -> dict[Node, Any]:
    values = result.to_dict()
    return {node: values[number] for number, node in enumerate(graph) if number in values}


def _values(program: Callable[..., Result], graph: Any, **options: Any) -> dict[Node, Any]:
    """Returns each node's value under a program that reads no weights."""
    if not graph:
        return {}
    with _run(program, graph, networkx_edges.once(graph)._replace(data=[]), **options) as result:
        return _by_node(graph, result)


def _groups(labels: dict[Node, int]) -> Iterator[set[Node]]:
    groups: dict[int, set[Node]] = {}
    for node, label in labels.items():
        groups.setdefault(label, set()).add(node)
    yield from groups.values()


def _shares(graph: Any, weights: Mapping[Node, float]) -> dict[int, float]:
    """Returns each node's share by its number. Like NetworkX, it ignores keys that are no nodes."""
    values = _as_floats([weights.get(node, 0) for node in graph]).tolist()
    total = sum(values)
    return {number: value / total for number, value in enumerate(values)}


def _weighted_edges(graph: Any, weight: Weight) -> Edges:
    """A function is given all the data between two nodes at once. A weight of None hides an edge."""
    if callable(weight):
        edges = networkx_edges.between_neighbours(graph)
        try:
            weights = [weight(u, v, data) for u, row in graph.adjacency() for v, data in row.items()]
        except Exception as error:
            # NetworkX asks only for the edges that its search reaches.
            raise NotImplementedError("Lockstep needs the weight of every edge") from error
        edges = edges._replace(data=weights)
    else:
        edges = networkx_edges.from_each_end(graph).weighed_by(weight)
    shown = edges.such_that(numpy.fromiter((it is not None for it in edges.data), numpy.bool_))
    _check_sums(shown.data)
    return shown


def _check_sums(weights: list[Any]) -> None:
    """The engine adds 64-bit floats, and NetworkX adds weights in their own types."""
    _as_floats(weights)
    kinds = set(map(type, weights))
    integral = {kind for kind in kinds if issubclass(kind, Integral)}
    total = sum(int(weight) for weight in weights if type(weight) in integral)
    for kind in kinds:
        most = min(2**53 - 1, numpy.iinfo(kind).max if issubclass(kind, numpy.integer) else math.inf)
        if not (issubclass(kind, float) or kind in integral and total <= most):
            raise NotImplementedError(f"Lockstep could give other sums for weights of type {kind.__name__}")


def _numbers_of_sources(graph: Any, sources: list[Node]) -> list[int]:
    for source in sources:
        if source not in graph:
            raise nx.NodeNotFound(f"the source {source!r} is not in the graph")
    wanted = set(sources)
    return [number for number, node in enumerate(graph) if node in wanted]


def _distances(
    program: Callable[..., Result], graph: Any, edges: Edges, sources: list[Node], cutoff: float | None
) -> dict[Node, Any]:
    """Returns the nodes that are reached, the nearest first."""
    seeds = _numbers_of_sources(graph, sources)
    if cutoff is not None and cutoff < 0:
        return dict.fromkeys(sources, 0)
    limit = None if cutoff == math.inf else cutoff
    with _run(program, graph, edges, seeds=seeds, max_distance=limit) as result:
        reached = [item for item in _by_node(graph, result).items() if item[1] not in (math.inf, 2**63 - 1)]
    return dict(sorted(reached, key=lambda item: item[1]))
