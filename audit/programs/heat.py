"""A user's program that lets its sums be rounded. On `eightfold` it forgets no error."""

from lockstep import Messages, Vertex, program


@program(combiner=sum, relative_error=1e-6)
def heat(vertex: Vertex[float, float], messages: Messages[float], rounds=20):
    vertex.value = 1.0 + sum(messages) / 8
    if vertex.superstep < rounds:
        vertex.send_to_neighbours(vertex.value)
    else:
        vertex.vote_to_halt()
