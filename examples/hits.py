"""Kleinberg's HITS: a good hub links to good authorities, and a good authority is linked to by good hubs.

The two are updated in alternate supersteps, and each is scaled to sum to 1 in the superstep after.
"""

from typing import NamedTuple

from lockstep import Messages, Sum, Vertex, program


class Scores(NamedTuple):
    hub: float
    authority: float


total = Sum(float)


@program(combiner=sum)
def hits(vertex: Vertex[Scores, float], messages: Messages[float], iterations=20):
    scale = vertex.aggregated(total) or 1.0
    score = sum(messages) / scale if vertex.superstep else 1.0
    vertex.aggregate(total, score)
    if vertex.superstep % 2 == 0:
        vertex.value = Scores(score, vertex.value.authority / scale)
        vertex.send_to_neighbours(score)
    elif vertex.superstep < 2 * iterations:
        vertex.value = Scores(vertex.value.hub / scale, score)
        vertex.send_to_in_neighbours(score)
    else:
        vertex.value = Scores(vertex.value.hub / scale, vertex.value.authority)
        vertex.vote_to_halt()
