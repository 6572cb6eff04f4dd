"""Graphs that the seed draws, and answers from the programs' definitions."""

from collections.abc import Iterable, Sequence
from pathlib import Path
from random import Random
from typing import Any

import networkx
import numpy as np
import pyarrow.parquet
from rig import SEED

Edge = tuple[int, int, float]


def draw_edges(vertices: int, edges: int) -> list[Edge]:
    """The ids are 1 to `vertices`. There are hubs, sinks, duplicates and self-loops."""
    random, senders = Random(SEED), vertices * 9 // 10
    targets = [*range(1, vertices + 1), *(1 + int(vertices * random.random() ** 3) for _ in range(edges))]
    drawn = [(random.randint(1, senders), target, random.randint(1, 64) / 8) for target in targets]
    return [(1, 2, 0.5), (1, 2, 0.5), (2, 2, 1.0), *drawn]


def as_text(lines: Iterable[Iterable[object]], delimiter: str = "\t", end: str = "\n") -> str:
    return "".join(delimiter.join(map(str, line)) + end for line in lines)


def write(name: str, content: str | bytes) -> str:
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    Path(name).write_bytes(content.encode() if isinstance(content, str) else content)
    return name


def write_parquet(name: str, columns: str, lines: Sequence[Sequence[object]], **how: Any) -> str:
    table = dict(zip(columns.split(), map(list, zip(*lines, strict=True)), strict=True))
    pyarrow.parquet.write_table(pyarrow.table(table), name, **how)
    return name


def in_every_format(stem: str, edges: list[Edge], vertices: int) -> list[str]:
    banner = f"%%MatrixMarket matrix coordinate real general\n{vertices} {vertices} {len(edges)}\n"
    return [
        write(f"{stem}.tsv", as_text(edges)),
        write_parquet(f"{stem}.parquet", "src dst weight", edges),
        write(f"{stem}.gr", f"p sp {vertices} {len(edges)}\n" + as_text([("a", *it) for it in edges], " ")),
        write(f"{stem}.mtx", banner + as_text(edges, " ")),
    ]


def distances(edges: list[Edge], further_vertices: Iterable[int] = ()) -> dict[int, float]:
    """Returns the distances from vertex 1."""
    graph = networkx.MultiDiGraph()
    graph.add_weighted_edges_from(edges)
    reached = networkx.single_source_dijkstra_path_length(graph, 1)
    return dict.fromkeys([*graph, *further_vertices], np.inf) | reached


def components(pairs: Iterable[Sequence[Any]]) -> dict[Any, Any]:
    labels: dict[Any, Any] = {}
    for members in networkx.connected_components(networkx.Graph([it[:2] for it in pairs])):
        labels |= dict.fromkeys(members, min(members))
    return labels


def ranks(
    edges: list[Edge], updates: int, preference: np.ndarray, start: np.ndarray, tolerance: float = 0
) -> dict[int, float]:
    sources, targets, weights = map(np.array, zip(*edges, strict=True))
    count, preference, values = len(start), preference / preference.sum(), start / start.sum()
    out_weights = np.bincount(sources - 1, weights, count)
    for _ in range(updates):
        inflow = np.bincount(targets - 1, values[sources - 1] * weights / out_weights[sources - 1], count)
        before, dangling = values, values[out_weights == 0].sum()
        values = 0.15 * preference + 0.85 * (inflow + dangling * preference)
        if np.abs(values - before).sum() < tolerance:
            break
    return dict(enumerate(values.tolist(), 1))
