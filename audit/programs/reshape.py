"""A user's program that changes its graph in every way. Its answer changes for good if any change is lost."""

from lockstep import Messages, Sum, Vertex, program

PRIME = 1_000_003
total = Sum(int)


@program(combiner=sum)
def reshape(vertex: Vertex[int, int], messages: Messages[int], rounds: int = 20, every: int = 5) -> None:
    if vertex.superstep == 0:
        vertex.value = vertex.id % PRIME
    else:
        vertex.value = (vertex.value * 31 + sum(messages) + vertex.aggregated(total)) % PRIME
    if vertex.superstep == rounds:
        vertex.vote_to_halt()
        return
    vertex.send_to_neighbours(vertex.value)
    vertex.aggregate(total, vertex.value)
    if vertex.superstep % every == every - 1:
        for edge in vertex.edges:
            lot = (vertex.value + edge.target % PRIME) % 200
            if lot < 4:
                vertex.remove_edges(edge.target)
            elif lot < 8:
                vertex.add_edge(edge.target, 1.0)
            elif lot == 8:
                vertex.contract_with(edge.target)
        if vertex.value % 97 == 0:
            vertex.remove()
