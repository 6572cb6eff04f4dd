"""Each vertex's core number: the greatest k such that it is in a subgraph where all degrees are at least k.

Direction is ignored, so list each edge once. Vertices of degree k or less are peeled off, which lowers their
neighbours' degrees. When there are none left, the master step raises k to the lowest degree that remains.
"""

from typing import NamedTuple

from lockstep import Broadcast, Master, Messages, Min, Sum, Vertex, program


class Core(NamedTuple):
    core: int
    """Until the vertex is peeled, how many of its neighbours are not."""
    is_peeled: bool


k, peeled, lowest_degree = Broadcast(int), Sum(int), Min(int)


def raise_k(master: Master):
    if master.aggregated(peeled) == 0:
        master.broadcast(k, master.aggregated(lowest_degree))


@program(combiner=sum, undirected=True, master=raise_k)
def kcore(vertex: Vertex[Core, int], lost_neighbours: Messages[int]):
    if vertex.value.is_peeled:
        return vertex.vote_to_halt()
    degree = vertex.out_degree if vertex.superstep == 0 else vertex.value.core - sum(lost_neighbours)
    if degree <= vertex.aggregated(k):
        vertex.value = Core(vertex.aggregated(k), is_peeled=True)
        vertex.send_to_neighbours(1)
        vertex.aggregate(peeled, 1)
        vertex.vote_to_halt()
    else:
        vertex.value = Core(degree, is_peeled=False)
        vertex.aggregate(lowest_degree, degree)
