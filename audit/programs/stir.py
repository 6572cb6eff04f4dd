"""A user's program whose answer changes for good if a message or an aggregated term is lost or repeated."""

from lockstep import Messages, Sum, Vertex, program

PRIME = 1_000_003
total = Sum(int)


@program(combiner=sum)
def stir(vertex: Vertex[int, int], messages: Messages[int], rounds=20, doom=-1, hangs=0):
    if vertex.superstep == doom and vertex.id == 0:
        while hangs:
            vertex.value = (vertex.value + 1) % PRIME
        raise ValueError("doomed")
    if vertex.superstep == 0:
        vertex.value = vertex.id % PRIME
    else:
        vertex.value = (vertex.value * 31 + sum(messages) + vertex.aggregated(total)) % PRIME
    if vertex.superstep < rounds:
        vertex.send_to_neighbours(vertex.value)
        vertex.aggregate(total, vertex.value)
    else:
        vertex.vote_to_halt()
