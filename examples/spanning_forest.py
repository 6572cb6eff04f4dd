"""Gives each vertex the weight of its component's minimum spanning tree. Run it with `--undirected`.

This is Borůvka's algorithm. Each vertex stands for a tree, and is contracted along its lightest edge. That at
least halves the graph in each superstep.
"""

from typing import NamedTuple

from lockstep import Messages, Vertex, program


class Subtree(NamedTuple):
    chosen_edge: float
    weight: float


@program(parallel_edges=min)
def spanning_forest(vertex: Vertex[float, Subtree], messages: Messages[Subtree]):
    # Two of the subtrees chose the same edge. It is the lightest, so it comes first.
    vertex.value, is_first = 0.0, True
    for subtree in messages:
        vertex.value += subtree.weight + (0.0 if is_first else subtree.chosen_edge)
        is_first = False
    leaving = [(edge.weight, edge.target) for edge in vertex.edges if edge.target != vertex.id]
    if leaving:
        weight, target = min(leaving)
        vertex.contract_with(target)
        vertex.send(vertex.id, Subtree(weight, vertex.value))
    else:
        vertex.remove()
