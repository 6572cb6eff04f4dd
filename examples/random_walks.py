"""A random walk from every vertex, as DeepWalk takes them. A walk that reaches a dead end stays there."""

from typing import NamedTuple

import numpy

from lockstep import Array, Messages, Vertex, VertexId, program

LENGTH = 10


class Walk(NamedTuple):
    walk: Array[VertexId, LENGTH]


def take_step(vertex: Vertex[Walk, Walk], walk: numpy.ndarray):
    """The whole walk goes back to its start, which writes it."""
    walk[vertex.superstep] = vertex.id
    if vertex.superstep == LENGTH - 1:
        vertex.send(walk[0], Walk(walk))
    elif vertex.out_degree:
        vertex.send(vertex.edges[vertex.randrange(vertex.out_degree)].target, Walk(walk))
    else:
        vertex.send(vertex.id, Walk(walk))


@program()
def random_walks(vertex: Vertex[Walk, Walk], messages: Messages[Walk], seed=0):
    if vertex.superstep == 0:
        take_step(vertex, numpy.full(LENGTH, vertex.id))
    for message in messages:
        if vertex.superstep < LENGTH:
            take_step(vertex, message.walk)
        else:
            vertex.value = message
    vertex.vote_to_halt()
