"""A NetworkX graph's edges between numbered nodes, which are listed once and kept in the graph's cache.

NetworkX clears that cache when a node or an edge is added or removed, but not when an attribute is assigned.
So the list has each edge's own dictionary, from which every call reads the weight again.
"""

from collections.abc import Hashable
from itertools import chain, compress
from typing import Any, NamedTuple

import networkx as nx
import numpy
from numpy.typing import NDArray

CACHE_KEY = "lockstep edges"


class Edges(NamedTuple):
    sources: NDArray[numpy.int64]
    targets: NDArray[numpy.int64]
    data: list[Any]
    """This has an item for each edge, such as its attributes or its weight."""

    def such_that(self, flags: NDArray[numpy.bool_]) -> "Edges":
        return Edges(self.sources[flags], self.targets[flags], list(compress(self.data, flags.tolist())))

    def weighed_by(self, attribute: Hashable) -> "Edges":
        return self._replace(data=[attributes.get(attribute, 1) for attributes in self.data])


def from_each_end(graph: Any) -> Edges:
    """Returns the edges with their attributes. An undirected one comes twice, unless it is a self-loop."""
    cache = getattr(graph, "__networkx_cache__", None)
    # Nothing clears a view's cache when its graph changes, and a subclass may change edges in its own way.
    is_plain = type(graph) in nx.MultiDiGraph.__mro__ and not nx.is_frozen(graph)
    if cache is None or not is_plain or not nx.config.cache_converted_graphs:
        return _with_parallel_edges(graph)
    # Nor is it cleared if a method raises after it has added or removed some.
    size = len(graph), sum(map(len, _rows_of_edges(graph)))
    if cache.get(CACHE_KEY, (None,))[0] != size:
        # A plain tuple lets the graph be unpickled without this package.
        cache[CACHE_KEY] = (size, *_with_parallel_edges(graph))
    return Edges(*cache[CACHE_KEY][1:])


def once(graph: Any) -> Edges:
    """Returns what `graph.edges(data=True)` has."""
    edges = from_each_end(graph)
    return edges if graph.is_directed() else edges.such_that(edges.sources <= edges.targets)


def both_ways(graph: Any) -> Edges:
    """Returns the edges that NetworkX's PageRank follows. Even in a view, both ways weigh the same."""
    ahead = once(graph)
    if graph.is_directed():
        return ahead
    back = ahead.such_that(ahead.sources != ahead.targets)
    ends = numpy.concatenate([[ahead.sources, ahead.targets], [back.targets, back.sources]], axis=1)
    return Edges(ends[0], ends[1], ahead.data + back.data)


def between_neighbours(graph: Any) -> Edges:
    """Returns one edge from each node to each neighbour, with `graph[node][neighbour]`. It is not kept."""
    numbers = {node: number for number, node in enumerate(graph)}
    rows = [(numbers[node], row) for node, row in graph.adjacency()]
    return Edges(
        numpy.fromiter(chain.from_iterable([number] * len(row) for number, row in rows), numpy.int64),
        numpy.fromiter((numbers[node] for _, row in rows for node in row), numpy.int64),
        [data for _, row in rows for data in row.values()],
    )


def _with_parallel_edges(graph: Any) -> Edges:
    sources, targets, data = between_neighbours(graph)
    if not graph.is_multigraph():
        return Edges(sources, targets, data)
    counts = numpy.fromiter(map(len, data), numpy.int64)
    return Edges(sources.repeat(counts), targets.repeat(counts), [it for all in data for it in all.values()])


def _rows_of_edges(graph: Any) -> Any:
    rows = (row for _, row in graph.adjacency())
    return chain.from_iterable(row.values() for row in rows) if graph.is_multigraph() else rows
