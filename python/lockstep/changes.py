"""Changes the graph of an uncompiled run, as the engine does at a barrier."""

import operator
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import reduce
from typing import Any

from .vertex import Edge

PARALLEL_EDGES: dict[Any, Callable[[float, float], float]] = {sum: operator.add, min: min, max: max}


@dataclass
class Changes:
    """What the vertices have asked for in one superstep."""

    removed_edges: set[tuple[int, int]] = field(default_factory=set)
    added_edges: list[tuple[int, Edge]] = field(default_factory=list)
    parents: dict[int, int] = field(default_factory=dict)
    """A union-find of the contracted vertices, in which a root is the smallest of its tree."""
    removed_vertices: set[int] = field(default_factory=set)

    def __bool__(self) -> bool:
        return any(vars(self).values())

    def contract(self, one: int, other: int) -> None:
        smaller, larger = sorted(map(self.group_of, (one, other)))
        self.parents[larger] = smaller

    def group_of(self, vertex: int) -> int:
        while (parent := self.parents.get(vertex, vertex)) != vertex:
            self.parents[vertex] = grandparent = self.parents.get(parent, parent)
            vertex = grandparent
        return vertex

    def heirs(self, vertices: Iterable[int]) -> dict[int, int]:
        """Gives the vertex of the new graph that each old one becomes, unless its group is removed."""
        removed = set(map(self.group_of, self.removed_vertices))
        return {vertex: group for vertex in vertices if (group := self.group_of(vertex)) not in removed}

    def edges(
        self, old: dict[int, list[Edge]], heirs: dict[int, int], parallel_edges: Any
    ) -> dict[int, list[Edge]]:
        """Gives the out-edges of each vertex of the new graph, in no particular order."""
        kept = [(it, edge) for it in old for edge in old[it] if (it, edge.target) not in self.removed_edges]
        parallel: dict[tuple[int, int], list[float]] = {}
        for source, (target, weight) in kept + self.added_edges:
            if source in heirs and target in heirs:
                parallel.setdefault((heirs[source], heirs[target]), []).append(weight)
        edges: dict[int, list[Edge]] = {heir: [] for heir in heirs.values()}
        for (source, target), weights in parallel.items():
            merged = [reduce(PARALLEL_EDGES[parallel_edges], weights)] if parallel_edges else weights
            edges[source] += [Edge(target, weight) for weight in merged]
        return edges
