"""Gives each vertex the `k` neighbours whose own neighbours are most like its, by Jaccard's coefficient."""

from typing import NamedTuple

from lockstep import Vertex, VertexId, program


class Match(NamedTuple):
    neighbour: VertexId
    similarity: float


@program(undirected=True)
def similar_neighbours(v: Vertex[list[Match], tuple[VertexId, set[VertexId]]], messages, k=3):
    own = {edge.target for edge in v.edges} - {v.id}
    if v.superstep == 0:
        v.send_to_neighbours((v.id, own))
    matches = {Match(it, len(own & theirs) / len(own | theirs)) for it, theirs in messages if it != v.id}
    v.value = sorted(matches, key=lambda it: (-it.similarity, it.neighbour))[:k]
    v.vote_to_halt()
