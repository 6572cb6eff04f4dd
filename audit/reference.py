"""Graphs, and each program's answer from its definition. Nothing here comes from the engine."""

import heapq
import io
from collections import Counter
from functools import cached_property

import numpy as np
import pyarrow.parquet

FILES_A_GRAPH = 4
PARQUET_STYLES = [
    {"use_dictionary": True, "compression": "snappy"},
    {"column_encoding": "PLAIN", "compression": "none"},
    {"column_encoding": "DELTA_BINARY_PACKED", "compression": "zstd", "data_page_version": "2.0"},
    {"column_encoding": "BYTE_STREAM_SPLIT", "compression": "zstd", "write_page_checksum": True},
]


class Graph:
    def __init__(self, sources, targets, weights=None, vertices=()):
        listed = [np.asarray(it, np.uint64) for it in (sources, targets, vertices)]
        self.ids, ends = np.unique(np.concatenate(listed), return_inverse=True)
        ends = ends[: 2 * len(sources)]
        by_target = np.argsort(ends[len(sources) :], kind="stable")
        self.sources, self.targets = ends[: len(sources)][by_target], ends[len(sources) :][by_target]
        self.weights = None if weights is None else weights[by_target]

    @cached_property
    def runs_of_targets(self):
        return np.unique(self.targets, return_index=True)

    def sum_over_in_edges(self, values):
        targets, starts = self.runs_of_targets
        sums = np.zeros_like(values)
        sums[targets] = np.add.reduceat(values[self.sources], starts)
        return sums

    def files(self, id_format):
        columns = [self.ids[self.sources], self.ids[self.targets]]
        columns += [] if self.weights is None else [self.weights]
        line = "\t".join([id_format, id_format, "{!r}"][: len(columns)]) + "\n"
        lines = [line.format(*row) for row in zip(*(it.tolist() for it in columns), strict=True)]
        return {f"edges-{n}.tsv": "".join(lines[n::FILES_A_GRAPH]).encode() for n in range(FILES_A_GRAPH)}

    def parquet_files(self):
        """Each file has another encoding, and the rows are in no order."""
        order, files = np.random.default_rng(4).permutation(len(self.sources)), {}
        for n, style in enumerate(PARQUET_STYLES):
            rows, file = order[n :: len(PARQUET_STYLES)], io.BytesIO()
            table = pyarrow.table({"src": self.ids[self.sources[rows]], "dst": self.ids[self.targets[rows]]})
            pyarrow.parquet.write_table(table, file, 100_000, **{"use_dictionary": False} | style)
            files[f"edges-{n}.parquet"] = file.getvalue()
        return files


def crawl(vertices, edges, pages_a_site=64):
    """Nine links in ten stay within their site, but the ids are drawn from all 64 bits and do not show it."""
    random = np.random.default_rng(5)
    ids, sources = random.integers(0, 2**64, vertices, np.uint64), random.integers(0, vertices * 0.95, edges)
    near = sources - sources % pages_a_site + (pages_a_site * random.random(edges) ** 2).astype(int)
    far = (vertices * random.random(edges) ** 4).astype(int)
    return Graph(ids[sources], ids[np.where(random.random(edges) < 0.9, near, far)])


def web(vertices, edges):
    """Ids from all 64 bits, hubs, dangling vertices, duplicates and self-loops."""
    random = np.random.default_rng(1)
    ids = random.integers(0, 2**64, vertices, np.uint64)
    ids[:2] = 0, 2**64 - 1
    targets = (vertices * random.random(edges) ** 4).astype(int)
    return Graph(ids[random.integers(0, vertices * 0.9, edges)], ids[targets])


def eightfold(vertices):
    """Every out-degree is 8, so that Katz centrality with an alpha of 1/8 forgets no message."""
    return Graph(np.arange(8 * vertices) // 8, np.random.default_rng(2).integers(0, vertices, 8 * vertices))


def ribbon(width, length):
    """A long grid with fractional weights and a twentieth of its arcs missing, and then many short pieces."""
    random, cells = np.random.default_rng(3), np.arange(width * length).reshape(length, width)
    near = np.concatenate([cells[:-1].ravel(), cells[:, :-1].ravel()])
    far = np.concatenate([cells[1:].ravel(), cells[:, 1:].ravel()])
    sources, targets = np.concatenate([near, far]), np.concatenate([far, near])
    is_cut = (sources > cells.size * 0.9) & (sources // (7 * width) != targets // (7 * width))
    kept = (random.random(len(sources)) > 0.05) & ~is_cut
    return Graph(sources[kept], targets[kept], random.random(kept.sum()) * 100)


def within(graph: Graph, table: np.ndarray) -> Graph:
    is_kept = np.isin(graph.ids, table)
    edges = is_kept[graph.sources] & is_kept[graph.targets]
    ends = graph.ids[graph.sources[edges]], graph.ids[graph.targets[edges]]
    return Graph(*ends, None if graph.weights is None else graph.weights[edges], graph.ids[is_kept])


def reversed_and_distinct(graph: Graph) -> Graph:
    targets, sources = np.unique([graph.sources, graph.targets], axis=1)
    return Graph(graph.ids[sources], graph.ids[targets], None, graph.ids)


def checksum(graph, iterations):
    values = graph.ids
    for _ in range(iterations):
        z = values + graph.sum_over_in_edges(values) + np.uint64(0x9E3779B97F4A7C15)
        z = (z ^ (z >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
        z = (z ^ (z >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
        values = z ^ (z >> np.uint64(31))
    return values


def pagerank(graph, iterations, damping):
    count = len(graph.ids)
    degrees, ranks = np.bincount(graph.sources, minlength=count), np.full(count, 1 / count)
    for _ in range(iterations):
        inflow = graph.sum_over_in_edges(ranks / np.maximum(degrees, 1))
        ranks = (1 - damping) / count + damping * (inflow + ranks[degrees == 0].sum() / count)
    return ranks


def sssp(graph, source):
    arcs = [[] for _ in graph.ids]
    for start, end, weight in zip(
        graph.sources.tolist(), graph.targets.tolist(), graph.weights.tolist(), strict=True
    ):
        arcs[start].append((end, weight))
    distances, frontier = [np.inf] * len(arcs), [(0.0, graph.ids.tolist().index(source))]
    while frontier:
        distance, vertex = heapq.heappop(frontier)
        if distance < distances[vertex]:
            distances[vertex] = distance
            for end, weight in arcs[vertex]:
                heapq.heappush(frontier, (distance + weight, end))
    return np.array(distances)


def bfs(graph, source):
    distances = sssp(
        Graph(graph.ids[graph.sources], graph.ids[graph.targets], np.ones(len(graph.sources))), source
    )
    return np.array([2**63 - 1 if it == np.inf else int(it) for it in distances], np.int64)


def cdlp(graph, iterations):
    neighbours, labels = [[] for _ in graph.ids], graph.ids.tolist()
    for start, end in zip(graph.sources.tolist(), graph.targets.tolist(), strict=True):
        neighbours[start].append(end)
        neighbours[end].append(start)
    for _ in range(iterations):
        tallies = (Counter(labels[other] for other in its) for its in neighbours)
        labels = [min(tally, key=lambda label: (-tally[label], label)) for tally in tallies]
    return np.array(labels, np.uint64)


def wcc(graph):
    parents = list(range(len(graph.ids)))

    def root(vertex):
        while parents[vertex] != vertex:
            parents[vertex] = vertex = parents[parents[vertex]]
        return vertex

    for ends in zip(graph.sources.tolist(), graph.targets.tolist(), strict=True):
        least, other = sorted(map(root, ends))
        parents[other] = least
    return graph.ids[[root(vertex) for vertex in range(len(parents))]]


def neighbours(graph, *directions):
    """Returns the set of other vertices that each one leads to. A direction is the edges' starts and ends."""
    sets = [set() for _ in graph.ids]
    for starts, ends in directions:
        for start, end in zip(starts.tolist(), ends.tolist(), strict=True):
            sets[start] |= {end} - {start}
    return sets


def undirected(graph):
    return neighbours(graph, (graph.sources, graph.targets), (graph.targets, graph.sources))


def scc(graph):
    def reached(start, arcs):
        seen, frontier = {start}, {start}
        while frontier := {end for it in frontier for end in arcs[it] if end not in labels} - seen:
            seen |= frontier
        return seen

    forwards = neighbours(graph, (graph.sources, graph.targets))
    backwards, labels = neighbours(graph, (graph.targets, graph.sources)), {}
    for least in (it for it in range(len(graph.ids)) if it not in labels):
        labels |= dict.fromkeys(reached(least, forwards) & reached(least, backwards), least)
    return graph.ids[[labels[vertex] for vertex in range(len(graph.ids))]]


def kcore(graph):
    left, cores, core = undirected(graph), {}, 0
    by_degree = sorted((len(others), vertex) for vertex, others in enumerate(left))
    while by_degree:
        degree, vertex = heapq.heappop(by_degree)
        if vertex not in cores:
            cores[vertex] = core = max(core, degree)
            for other in left[vertex]:
                left[other].remove(vertex)
                heapq.heappush(by_degree, (len(left[other]), other))
    return np.array([cores[vertex] for vertex in range(len(left))])


def triangles(graph):
    sets = undirected(graph)
    return np.array([sum(len(own & sets[other]) for other in own) // 2 for own in sets])


def katz(graph, iterations, alpha):
    values = np.ones(len(graph.ids))
    for _ in range(iterations):
        values = 1 + alpha * graph.sum_over_in_edges(values)
    return values


def heat(graph, rounds):
    return katz(graph, rounds, 1 / 8)


def stir(graph, rounds):
    prime = 1_000_003
    values = (graph.ids % np.uint64(prime)).astype(np.int64)
    for _ in range(rounds):
        values = (values * 31 + graph.sum_over_in_edges(values) + values.sum()) % prime
    return values


letters = stir


def reshape(graph: Graph, rounds: int, every: int) -> np.ndarray:
    prime, count = 1_000_003, len(graph.ids)
    residues = values = (graph.ids % np.uint64(prime)).astype(np.int64)
    sources, targets, groups, is_there = graph.sources, graph.targets, np.arange(count), np.ones(count, bool)
    for superstep in range(rounds):
        inboxes, total = np.bincount(targets, values[sources], count), values[is_there].sum()
        if superstep % every == every - 1:
            lots, vertices = (values[sources] + residues[targets]) % 200, np.arange(count)
            pairs = Graph(np.r_[vertices, sources[lots == 8]], np.r_[vertices, targets[lots == 8]])
            least, copies = wcc(pairs).astype(int), np.select([lots < 4, lots < 8], [0, 2], 1)
            is_there[least[is_there & (values % 97 == 0)]] = False
            is_there &= least == vertices
            sources, targets = least[sources.repeat(copies)], least[targets.repeat(copies)]
            is_kept = is_there[sources] & is_there[targets]
            sources, targets, groups = sources[is_kept], targets[is_kept], least[groups]
            inboxes = np.bincount(least, inboxes, count)
        values = np.where(is_there, (values * 31 + inboxes.astype(int) + total) % prime, values)
    return values[groups]
