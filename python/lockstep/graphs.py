"""NetworkX graphs and SciPy sparse matrices, which bring their own vertices and direction."""

import math
import sys
from collections.abc import Callable, Sequence
from datetime import timedelta
from numbers import Integral, Number
from typing import Any, NamedTuple

import numpy
import pyarrow as pa

from . import naming, networkx_graphs
from .columns import column, property_column
from .errors import UsageError
from .inputs import EDGES, NO_PROPERTIES, VERTICES, Columns, PropertyNames, is_networkx_view
from .libraries import is_a


class Graph(NamedTuple):
    """The arguments of a job that together say which graph it runs on."""

    edges: Any
    vertices: Any
    undirected: bool | None


def unpack(
    given: Graph,
    columns: Columns,
    properties: PropertyNames = NO_PROPERTIES,
    reads_weights: Callable[[], bool] = lambda: True,
) -> Graph:
    """Gives tables in place of another library's graph, and any other input as it is."""
    edges, sparse = given.edges, sys.modules.get("scipy.sparse")
    try:
        if is_networkx_view(edges):
            _check_view(edges, given.undirected)
        if is_a(edges, "networkx", "Graph"):
            graph = _from_networkx(edges, given.undirected, columns, properties, reads_weights)
        elif sparse and sparse.issparse(edges):
            graph = _from_sparse(edges, given.undirected)
        else:
            return given
        if given.vertices is not None:
            raise ValueError("it has its own vertices; add the others to it, and leave out `vertices`")
    except (pa.ArrowException, OverflowError, TypeError, ValueError) as error:
        raise UsageError(f"cannot read a {type(edges).__name__} as a graph: {error}") from error
    return graph


def has_undirected_loops(edges: Any) -> bool:
    is_undirected = is_a(edges, "networkx", "Graph") and not edges.is_directed()
    is_plain = is_undirected and not networkx_graphs.flaw(edges)
    return is_plain and sys.modules["networkx"].number_of_selfloops(edges) > 0


def _check_view(view: Any, undirected: bool | None) -> None:
    """A view is read as the tuples that it gives, unless those would stand for another graph."""
    name = type(view).__name__
    if "Edge" not in name:
        raise ValueError("it is not a view of edges; pass the graph itself")
    if "Multi" in name and getattr(view, "keys", False):
        raise ValueError("the keys of its edges would be taken for weights; pass the graph itself")
    if not name.startswith(("In", "Out")) and undirected is None:
        raise ValueError("it gives each undirected edge once; pass the graph itself, or `undirected=True`")


def _from_networkx(
    graph: Any,
    undirected: bool | None,
    columns: Columns,
    properties: PropertyNames,
    reads_weights: Callable[[], bool],
) -> Graph:
    if flaw := networkx_graphs.flaw(graph):
        raise ValueError(f"{flaw}; pass a plain graph of the nodes and edges that it stands for")
    if undirected is False and not graph.is_directed():
        raise ValueError("it is undirected, but the job is not; pass `graph.to_directed()`")
    nodes = list(graph)
    for node in nodes:
        if isinstance(node, bool) or not isinstance(node, str if isinstance(nodes[0], str) else Integral):
            raise ValueError(
                f"it has the node {node!r}, and ids are either all integers or all strings; pass "
                "`networkx.convert_node_labels_to_integers(graph)`, whose node n is `list(graph)[n]`"
            )
    # NumPy's integers of different types would otherwise meet in a float.
    ids = column([node if isinstance(node, str) else int(node) for node in nodes])
    places = {node: place for place, node in enumerate(nodes)}
    edges = list(graph.edges(data=True))
    table = {
        name: ids.take(pa.array([places[edge[end]] for edge in edges], pa.int64()))
        for end, name in enumerate(["source", "target"])
    }
    of_edges, of_nodes = properties.get(EDGES, ()), properties.get(VERTICES, ())
    weights = _weight_attributes([attributes for _, _, attributes in edges], columns)
    if taken := table.keys() & {*weights, *of_edges} or {"id"} & {*of_nodes}:
        raise ValueError(
            f"the job reads its attribute {min(taken)!r}, and that name stands for its nodes; "
            "rename the attribute"
        )
    networkx_graphs.check_symmetry(graph, [*(weights if weights and reads_weights() else ()), *of_edges])
    for name in weights:
        # NetworkX gives an edge without the attribute a weight of 1, and does not take None for that.
        numbers = [_as_weight(attributes.get(name, 1)) for _, _, attributes in edges]
        table[str(name)] = column(numbers, is_weight=True)
    table |= _attributes(edges, of_edges)
    vertices = {"id": ids} | _attributes(graph.nodes(data=True), of_nodes)
    return Graph(pa.table(table), pa.table(vertices), undirected or not graph.is_directed())


def _attributes(owners: Any, names: Sequence[str]) -> dict[str, Any]:
    """Gives a column for each of the `names`, from nodes or edges that have their attributes last."""
    for *owner, attributes in owners if names else ():
        if lacking := set(names) - attributes.keys():
            raise ValueError(
                f"{' to '.join(map(repr, owner))} has no attribute {min(lacking)!r}, which the program reads"
            )
    return {name: property_column([attributes[name] for *_, attributes in owners]) for name in names}


def _weight_attributes(edges: list[dict[Any, Any]], columns: Columns) -> list[Any]:
    """Gives `weight`, or else every attribute that could be one, among which the engine chooses."""
    if columns:
        return [name for name in columns[2:] if any(name in edge for edge in edges)]
    if any("weight" in edge for edge in edges):
        return ["weight"]
    names = dict.fromkeys(name for edge in edges for name in edge)
    return [
        name
        for name, meaning in zip(names, naming.of(names).meanings, strict=True)
        if meaning == "weight"
        or meaning not in ("source", "target")
        and name != "id"
        and any(_is_a_quantity(edge[name]) for edge in edges if name in edge)
    ]


def _is_a_quantity(value: Any) -> bool:
    return isinstance(value, Number | timedelta) or not math.isnan(_as_weight(value))


def _as_weight(weight: Any) -> float | numpy.float32:
    """Text is read as in a file. What is no number becomes NaN, which fails only a job that reads weights."""
    try:
        return weight if isinstance(weight, numpy.float32) else float(weight)
    except (TypeError, ValueError):
        return math.nan


def _from_sparse(matrix: Any, undirected: bool | None) -> Graph:
    """Entry (i, j) is an edge from i to j. Entries that are stored twice add up, as they do in SciPy."""
    if matrix.ndim != 2 or matrix.shape[0] != matrix.shape[1]:
        raise ValueError(
            f"its shape is {matrix.shape}, and an adjacency matrix is square; for a bipartite graph, pass "
            "`scipy.sparse.block_array([[None, matrix], [matrix.T, None]])`"
        )
    if matrix.dtype.kind not in "biuf":
        raise ValueError(f"its entries are {matrix.dtype}, and weights are real numbers")
    entries = matrix.tocoo(copy=True)
    entries.sum_duplicates()
    if not entries.data.all():
        raise ValueError(
            "it stores zeros, which could be edges of weight 0 or no edges; take `it = matrix.tocoo()`, "
            "and pass it after `it.eliminate_zeros()` to drop them, or pass "
            "`dict(source=it.row, target=it.col, weight=it.data)` to keep them"
        )
    ends = {"source": entries.row.astype(numpy.int64), "target": entries.col.astype(numpy.int64)}
    # `min_weight` is compared in the weights' own type, and a program may read integers as a property.
    is_kept = entries.dtype == numpy.float32 or entries.dtype.kind in "iu"
    weights = entries.data if is_kept else entries.data.astype(numpy.float64)
    table = pa.table(ends | {"weight": weights})
    return Graph(table, numpy.arange(matrix.shape[0]), undirected)
