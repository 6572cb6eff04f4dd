"""The distance from the nearest source: `lockstep run examples/sssp.py --source 7,42 ...`."""

from math import inf

from lockstep import Messages, Vertex, VertexId, program


@program(
    combiner=min,
    along_edge=lambda distance, weight: distance + weight,
    non_negative_weights=True,
    priority=lambda distance: distance,
    is_superseded=lambda distance, known: distance >= known,
)
def sssp(vertex: Vertex[float, float], messages: Messages[float], source: set[VertexId]):
    distance = min(messages, default=inf)
    if vertex.superstep == 0:
        vertex.value = inf
        if vertex.id in source:
            distance = 0.0
    if distance < vertex.value:
        vertex.value = distance
        vertex.send_to_neighbours(distance)
    vertex.vote_to_halt()
