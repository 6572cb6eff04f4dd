"""Smooths 64 features over the graph: in each hop, a vertex takes the mean of its own and its in-neighbours'.

The features start at random, which gives an embedding in which vertices with the same neighbours are near.
"""

from typing import NamedTuple

from lockstep import Array, Messages, Vertex, program

WIDTH = 64
Features = Array[float, WIDTH]


class Total(NamedTuple):
    features: Features
    count: int


@program(combiner=sum)
def average_features(vertex: Vertex[Features, Total], messages: Messages[Total], hops=2, seed=0):
    if vertex.superstep == 0:
        vertex.value = [2 * vertex.random() - 1 for _ in range(WIDTH)]
    for features, count in messages:
        vertex.value = (vertex.value + features) / (1 + count)
    if vertex.superstep < hops:
        vertex.send_to_neighbours(Total(vertex.value, 1))
    else:
        vertex.vote_to_halt()
