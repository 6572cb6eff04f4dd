"""Which of NetworkX's graphs are simply their nodes and edges, so that a copy of those gives its answers."""

import re
import sys
from collections.abc import Hashable, Iterator, Sequence
from typing import Any

import numpy

# A subclass may change how a graph is built, copied or shown. That leaves the graph what it stores.
HARMLESS_OVERRIDES = re.compile(
    r"(add|remove|clear|to)_.*|.*_factory|clear|update|copy|reverse|name"
    r"|__(?!iter_|contains_|len_|getitem_|getattribute_).*__"
)


def flaw(graph: Any) -> str | None:
    """Says why NetworkX's functions might see another graph than `graph.edges` shows."""
    networkx = sys.modules["networkx"]
    plain = networkx.MultiDiGraph.__mro__
    for kind in type(graph).__mro__:
        for name in () if kind in plain else vars(kind):
            if hasattr(networkx.MultiDiGraph, name) and not HARMLESS_OVERRIDES.fullmatch(name):
                return f"its class has its own `{name}`"
    if _may_be_one_sided(graph):
        for u, row in graph.adjacency():
            for v in row:
                if u not in graph.adj[v]:
                    return f"it is undirected, but leads only from {u!r} to {v!r}"
    return None


def check_symmetry(graph: Any, attributes: Sequence[Hashable]) -> None:
    """Raises `ValueError` if an undirected edge has other `attributes` from one end than from the other."""
    if not attributes or not _may_be_one_sided(graph):
        return
    for u, row in graph.adjacency():
        for v, ahead in row.items():
            back = graph.adj[v][u]
            if not graph.is_multigraph():
                ahead, back = {0: ahead}, {0: back}
            if set(ahead) != set(back) or not all(
                _is_same(ahead[key].get(name), back[key].get(name)) for key in ahead for name in attributes
            ):
                raise ValueError(
                    f"it is undirected, but the edges from {u!r} to {v!r} differ from those that lead back; "
                    "pass `graph.copy()` to keep one direction's, or `graph.to_directed()` to keep both"
                )


def _edges_both_ways(graph: Any) -> Iterator[tuple[Any, Any, Any]]:
    """Gives the edges that NetworkX's PageRank follows: an undirected one twice, unless it is a self-loop."""
    for u, v, attributes in graph.edges(data=True):
        yield u, v, attributes
        if u != v and not graph.is_directed():
            yield v, u, attributes


def as_directed(graph: Any) -> Any:
    """Returns a graph of the same nodes and of `_edges_both_ways`."""
    directed = sys.modules["networkx"].MultiDiGraph()
    directed.add_nodes_from(graph)
    directed.add_edges_from((u, v, dict(attributes)) for u, v, attributes in _edges_both_ways(graph))
    return directed


def _may_be_one_sided(graph: Any) -> bool:
    """Only a view can be, such as that of a directed graph or one with a filter. Views are frozen."""
    return not graph.is_directed() and sys.modules["networkx"].is_frozen(graph)


def _is_same(one: Any, other: Any) -> bool:
    return one is other or numpy.array_equal(one, other)
