"""Makes the biased random walks from which node2vec learns (Grover and Leskovec, 2016).

A step back weighs 1/p, one to a neighbour of the vertex before weighs 1, and any other 1/q. So each walk
carries the neighbours of the vertex that it has left. A finished walk goes home to its first vertex.
"""

import random
from typing import NamedTuple

from lockstep import Vertex, VertexId, program


class Walk(NamedTuple):
    path: list[VertexId]
    neighbours_before: set[VertexId]


@program(undirected=True, check=lambda length, p, q: length > 0 and p > 0 and q > 0)
def node2vec(v: Vertex[list[list[VertexId]], Walk], messages, length=20, walks=4, p=1.0, q=1.0, seed=0):
    draw = random.Random(v.random())
    targets = [edge.target for edge in v.edges]
    for path, before in messages if v.superstep else [Walk([v.id], set())] * walks:
        if len(path) == length or not targets:
            if path[0] == v.id:
                v.value.append(path)
            else:
                v.send(path[0], Walk(path, set()))
            continue
        back = path[-2] if len(path) > 1 else None
        biases = [1 / p if it == back else 1 if it in before else 1 / q for it in targets]
        (step,) = draw.choices(targets, [edge.weight * it for edge, it in zip(v.edges, biases, strict=True)])
        v.send(step, Walk([*path, step], set(targets)))
    v.vote_to_halt()
