"""Writes a graph, prints questions about it, and writes NetworkX's answer to the nth in expected-n.txt."""

import math
import random
from collections import Counter
from pathlib import Path

import networkx as nx
import numpy as np

SOURCES = [3, 1005]


def make_graph():
    dice = random.Random(7)
    graph = nx.MultiDiGraph(nx.scale_free_graph(300, seed=7))
    # So dense that `lcc --strict` takes several supersteps over it.
    graph.add_edges_from((1000 + a, 1000 + b) for a, b in nx.gnp_random_graph(60, 0.5, 7, True).edges)
    graph.add_edges_from((dice.randrange(300), 1000 + dice.randrange(60)) for _ in range(40))
    graph.add_edges_from([(2000, 2001), (2002, 2002), (3, 3)])
    graph.add_nodes_from([3000, 2**64 - 1])
    for source, _, attributes in graph.edges(data=True):
        attributes["weight"] = 0 if source % 11 == 0 else dice.randrange(20) / 7
    return graph


def pagerank(graph, weight=None, seeds=None):
    preferences = {vertex: 1 for vertex in seeds or graph}
    transitions = nx.google_matrix(graph, personalization=preferences, weight=weight)
    start = np.array([preferences.get(vertex, 0) / len(preferences) for vertex in graph])
    return dict(zip(graph, start @ np.linalg.matrix_power(transitions, 20)))


def distances(graph, weight, unreached):
    return dict.fromkeys(graph, unreached) | nx.multi_source_dijkstra_path_length(graph, SOURCES, weight=weight)


def communities(graph):
    """NetworkX's own label propagation breaks ties otherwise, so this takes only the edges from it."""
    labels = {vertex: vertex for vertex in graph}
    for _ in range(10):
        heard = {vertex: Counter() for vertex in graph}
        for source, target in graph.edges():
            heard[target][labels[source]] += 1
            heard[source][labels[target]] += 1
        labels = {vertex: max(sorted(heard[vertex]), key=heard[vertex].get, default=vertex) for vertex in graph}
    return labels


def clustering(graph, is_undirected):
    simple = nx.DiGraph((source, target) for source, target in graph.edges() if source != target)
    simple.add_nodes_from(graph)
    if is_undirected:
        return nx.clustering(simple.to_undirected())
    return {vertex: nx.density(simple.subgraph(nx.all_neighbors(simple, vertex))) for vertex in graph}


def answers(graph, is_undirected):
    sources = ",".join(map(str, SOURCES))
    yield "pagerank", pagerank(graph)
    yield "pagerank --weighted", pagerank(graph, "weight")
    yield f"pagerank --personalise {sources}", pagerank(graph, seeds=SOURCES)
    yield f"pagerank --weighted --personalise {sources}", pagerank(graph, "weight", SOURCES)
    yield f"sssp --source {sources}", distances(graph, "weight", math.inf)
    yield f"bfs --source {sources}", distances(graph, lambda *_: 1, 2**63 - 1)
    yield "wcc", {vertex: min(part) for part in nx.weakly_connected_components(graph) for vertex in part}
    yield "scc", {vertex: min(part) for part in nx.strongly_connected_components(graph) for vertex in part}
    yield "cdlp", communities(graph)
    yield "lcc", clustering(graph, is_undirected)
    simple = nx.Graph(graph)
    simple.remove_edges_from(list(nx.selfloop_edges(simple)))
    yield "triangles", nx.triangles(simple)
    yield "kcore", nx.core_number(simple)


def write(name, rows):
    Path(name).write_text("".join(" ".join(map(str, row)) + "\n" for row in rows))


directed = make_graph()
write("edges.txt", directed.edges(data="weight"))
write("vertices.txt", zip(directed))
mirrored = directed.copy()
mirrored.add_edges_from(directed.reverse().edges(data=True))

cases = [*answers(directed, False)]
cases += [(f"{question} --undirected", answer) for question, answer in answers(mirrored, True)]
for number, (question, answer) in enumerate(cases):
    print(question)
    write(f"expected-{number}.txt", answer.items())
