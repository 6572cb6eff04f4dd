"""Estimates betweenness from the shortest paths of a sample of sources, by Brandes's algorithm (2001).

All sources search at once. When no search grows any more, the shares of paths flow back, one level in each
superstep. The result has the scale of NetworkX's `betweenness_centrality(normalized=False)`.
"""

from dataclasses import dataclass
from typing import NamedTuple

from lockstep import Broadcast, Master, Sum, Vertex, VertexId, program


@dataclass
class Search:
    hops: int
    paths: float
    dependency: float = 0.0


@dataclass
class Score:
    betweenness: float
    searches: dict[VertexId, Search]


class Note(NamedTuple):
    source: VertexId
    hops: int
    amount: float


reached, sources = Sum(int), Sum(int)
source_count, returning_level = Broadcast(int), Broadcast(int | None)


def turn_back(master: Master):
    if master.superstep == 0:
        master.broadcast(source_count, master.aggregated(sources))
    level = master.aggregated(returning_level)
    if level is not None or not master.aggregated(reached):
        master.broadcast(returning_level, (master.superstep if level is None else level) - 1)


@program(undirected=True, master=turn_back)
def betweenness(v: Vertex[Score, Note], messages, samples=64, seed=0):
    searches, level = v.value.searches, v.aggregated(returning_level)
    if level is None:
        new = {}
        if v.superstep == 0 and v.random() * v.vertex_count < samples:
            new[v.id] = Search(0, 1.0)
            v.aggregate(sources, 1)
        for note in messages:
            if note.source not in searches:
                new.setdefault(note.source, Search(v.superstep, 0.0)).paths += note.amount
        for source, search in new.items():
            v.send_to_neighbours(Note(source, search.hops, search.paths))
        searches.update(new)
        v.aggregate(reached, len(new))
        return
    for source, hops, share in messages:
        if searches[source].hops == hops - 1:
            searches[source].dependency += searches[source].paths * share
    for source, search in searches.items():
        if search.hops == level > 0:
            v.send_to_neighbours(Note(source, level, (1 + search.dependency) / search.paths))
    if level <= 0:
        total = sum(search.dependency for search in searches.values() if search.hops > 0)
        v.value = Score(total * v.vertex_count / max(v.aggregated(source_count), 1) / 2, {})
        v.vote_to_halt()
