"""Labels each vertex with the smallest id in its component, direction ignored.

Telling neighbours of each better label would be enough, but takes as many supersteps as a component is wide.
So a label also names a parent, as in Shiloach and Vishkin's algorithm: a vertex takes its parent's label,
and passes a still better one to its grandparent, which brings the whole tree along.
"""

from lockstep import Max, Messages, Vertex, VertexId, program

any_changed = Max(bool)


@program(combiner=min, undirected=True)
def wcc(vertex: Vertex[VertexId, VertexId], messages: Messages[VertexId]):
    if vertex.superstep == 0:
        label = vertex.id
    elif not vertex.aggregated(any_changed):
        return vertex.vote_to_halt()
    else:
        heard, grandparent = min(messages, default=vertex.value), vertex.response
        assert grandparent is not None
        if heard < grandparent:
            vertex.send(grandparent, heard)
        label = min(heard, grandparent)
    if vertex.superstep == 0 or label < vertex.value:
        vertex.value = label
        vertex.send_to_neighbours(label)
        vertex.aggregate(any_changed, True)
    vertex.request(label)
