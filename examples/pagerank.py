from lockstep import Sum, Vertex, program

dangling, change = Sum(float), Sum(float)
fast: dict = {"relative_error": lambda tolerance: 0.0 if tolerance else 5e-10}
fast["lumps_sinks_until"] = lambda iterations, tolerance: 0 if tolerance or iterations is None else iterations


@program(combiner=sum, check=lambda damping, tolerance: 0 <= damping <= 1 and tolerance >= 0, **fast)
def pagerank(v: Vertex[float, float], messages, iterations: int | None = None, damping=0.85, tolerance=0.0):
    if v.superstep > 1 and v.aggregated(change) < tolerance:
        return v.vote_to_halt()
    updated = (1 - damping + damping * v.aggregated(dangling)) / v.vertex_count + damping * sum(messages)
    rank = updated if v.superstep > 0 else 1 / v.vertex_count
    v.aggregate(dangling, 0.0 if v.out_degree else rank)
    v.aggregate(change, abs(rank - v.value))
    v.value = rank
    if v.superstep >= (iterations if iterations is not None else 2**63 if tolerance else 20):
        v.vote_to_halt()
    elif v.out_degree:
        v.send_to_neighbours(rank / v.out_degree)
