"""Louvain against NetworkX, on graphs whose vertices all look much alike."""

import random
from collections.abc import Callable

import networkx as nx
import pytest

from lockstep import Connection


def scored(graph: nx.Graph, bonus: float = 1.0) -> nx.Graph:
    """Gives the edges random weights, which are higher within the even and within the odd vertices."""
    chance = random.Random(1)
    for one, other, data in graph.edges(data=True):
        data["weight"] = chance.random() * (bonus if one % 2 == other % 2 else 1)
    return graph


GRAPHS: dict[str, Callable[[], nx.Graph]] = {
    "two groups of scores": lambda: scored(nx.complete_bipartite_graph(150, 100), 1.2),
    "few items": lambda: scored(nx.complete_bipartite_graph(600, 40), 1.2),
    "two sides without weights": lambda: nx.bipartite.random_graph(200, 200, 0.4, seed=1),
    "three sides": lambda: scored(nx.complete_multipartite_graph(80, 80, 80)),
    "beside cliques": lambda: nx.disjoint_union(
        scored(nx.complete_bipartite_graph(150, 150), 1.3), nx.ring_of_cliques(20, 6)
    ),
    "nearly uniform": lambda: scored(nx.complete_graph(200)),
    "regular": lambda: nx.random_regular_graph(20, 600, seed=1),
}


@pytest.mark.parametrize("name", GRAPHS)
def test_the_modularity_is_as_near_to_networkxs_as_is_promised(cluster: Connection, name: str) -> None:
    graph = GRAPHS[name]()
    edges = list(graph.edges(data="weight", default=1.0))
    serial = nx.community.modularity(graph, nx.community.louvain_communities(graph, seed=1))
    for seed in range(2):
        with cluster.louvain(edges, weighted=True, seed=seed) as result:
            groups = nx.utils.groups(result.to_dict()).values()
        found = nx.community.modularity(graph, groups)
        assert result.aggregators["modularity"] == pytest.approx(found)
        assert found >= 0.95 * serial - len(edges) ** -0.5
