"""Alternating least squares: factors for users and items, whose products predict the ratings.

Each rating is an edge whose weight it is. Users have even ids, and items odd ones. The two sides take turns,
and each vertex solves the normal equations that its neighbours' messages add up to.
"""

from typing import NamedTuple

import numpy

from lockstep import Array, Messages, Vertex, program

RANK = 16


class Equations(NamedTuple):
    gram: Array[float, RANK, RANK]
    moment: Array[float, RANK]


def rated(equations: Equations, rating: float) -> Equations:
    return Equations(equations.gram, rating * equations.moment)


@program(combiner=sum, undirected=True, along_edge=rated)
def als(
    vertex: Vertex[Array[float, RANK], Equations], messages: Messages[Equations], sweeps=10, ridge=0.1, seed=0
):
    if vertex.superstep == 0:
        vertex.value = [vertex.random() for _ in range(RANK)]
    for gram, moment in messages:
        vertex.value = numpy.linalg.solve(gram + ridge * numpy.eye(RANK), moment)
    if vertex.id % 2 == vertex.superstep % 2 and vertex.superstep < 2 * sweeps:
        vertex.send_to_neighbours(Equations(numpy.outer(vertex.value, vertex.value), vertex.value))
    vertex.vote_to_halt()
