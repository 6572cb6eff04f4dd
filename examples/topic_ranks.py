"""Ranks the vertices for several topics in one job, by topic-sensitive PageRank (Haveliwala, 2002).

A topic's jumps land on its own vertices, as in `--topics '{"cats": [1, 2], "dogs": [7]}'`.
"""

from lockstep import Sum, Vertex, VertexId, program

Ranks = dict[str, float]
dangling = Sum(Ranks)


@program(combiner=sum)
def topic_ranks(
    v: Vertex[Ranks, Ranks], messages, topics: dict[str, set[VertexId]], iterations=20, damping=0.85
):
    incoming, lost = messages[0] if messages else {}, v.aggregated(dangling)
    for topic, members in topics.items():
        jumps = 1 - damping + damping * lost.get(topic, 0) if v.superstep else 1
        v.value[topic] = damping * incoming.get(topic, 0) + jumps * (v.id in members) / len(members)
    if v.superstep == iterations:
        v.vote_to_halt()
    elif v.out_degree:
        v.send_to_neighbours({topic: rank / v.out_degree for topic, rank in v.value.items()})
    else:
        v.aggregate(dangling, v.value)
