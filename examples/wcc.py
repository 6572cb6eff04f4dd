"""Labels each vertex with the smallest id in its component, direction ignored."""

from lockstep import Messages, Vertex, VertexId, program


@program(combiner=min, undirected=True)
def wcc(vertex: Vertex[VertexId, VertexId], messages: Messages[VertexId]):
    label = min(messages, default=vertex.id)
    if vertex.superstep == 0 or label < vertex.value:
        vertex.value = label
        vertex.send_to_neighbours(label)
    vertex.vote_to_halt()
