"""PageRank that addresses a message along each edge, which is the slowest way to send."""

from lockstep import Sum, Vertex, program

dangling = Sum(float)


@program(combiner=sum)
def pagerank(v: Vertex[float, float], messages, iterations=20):
    updated = (0.15 + 0.85 * v.aggregated(dangling)) / v.vertex_count + 0.85 * sum(messages)
    v.value = updated if v.superstep > 0 else 1 / v.vertex_count
    v.aggregate(dangling, 0.0 if v.out_degree else v.value)
    if v.superstep >= iterations:
        return v.vote_to_halt()
    for edge in v.edges:
        v.send(edge.target, v.value / v.out_degree)
