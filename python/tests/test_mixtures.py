"""Any mixture of the options that choose a subgraph, against NetworkX.

Each seed draws a graph, a kind of ids, the options, which of them go to `prepare`, a question, and a loss.
"""

import math
import os
import random
import signal
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, NamedTuple

import networkx as nx
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from sites import Process, Site, do
from sites import site as site
from support import wait_until

import lockstep
from lockstep import Messages, Vertex, VertexId

pytestmark = pytest.mark.interpreted
SEEDS_A_TEST = 8
TESTS = int(os.environ.get("LOCKSTEP_MIXTURE_TESTS", 4))
IDS: list[Callable[[int], Any]] = [
    lambda nth: nth,
    lambda nth: nth * 0x9E37_79B9_7F4A_7C15 % 2**64,
    lambda nth: nth * 3 - 100,
    lambda nth: f"https://example.org/{nth * 7919 % 1_000_003}",
]
PARTITIONED_IDS = 70_000
"""A table of more ids than this, and than a worker has edges, is never copied."""
Options = dict[str, Any]


def changed(graph: nx.MultiDiGraph, options: Options) -> nx.MultiDiGraph:
    edges = [it for it in graph.edges(data="weight") if it[2] >= options.get("min_weight", 0)]
    nodes = set(graph) & options.get("within", set(graph)) - options.get("without", set())
    edges = [(a, b, weight) for a, b, weight in edges if a in nodes and b in nodes]
    if options.get("reverse"):
        edges = [(b, a, weight) for a, b, weight in edges]
    if options.get("undirected"):
        edges += [(b, a, weight) for a, b, weight in edges]
    if options.get("distinct"):
        edges = list({it[:2]: it for it in sorted(edges, key=lambda it: -it[2])}.values())
    result = nx.MultiDiGraph()
    result.add_nodes_from(nodes)
    result.add_weighted_edges_from(edges)
    return result


def write(path: Path, **columns: Iterable[Any]) -> Path:
    lists = {name: list(values) for name, values in columns.items()}
    is_large = any(isinstance(it, int) and it >= 2**63 for values in lists.values() for it in values)
    types = {name: pa.uint64() if is_large and name != "weight" else None for name in lists}
    table = pa.table({name: pa.array(values, types[name]) for name, values in lists.items()})
    pq.write_table(table, path, row_group_size=max(40, len(table) // 5))
    return path


@dataclass
class Case:
    dice: random.Random
    folder: Path
    client: lockstep.Connection
    edges: Path
    options: Options
    graph: nx.MultiDiGraph
    """It is what the options make of the edges."""
    victim: Process | None

    def run(self, program: Any, *, loses_worker: bool = True, **more: Any) -> dict[Any, Any]:
        """Runs a job, and kills the victim at some moment of it. `verify` must accept its output too."""
        more |= {"output": self.folder / "output"} | self.options
        job = self.client.submit(program, self.edges, checkpoint_every=self.dice.choice([0, 2]), **more)
        if self.victim and loses_worker:
            passed = ["queued", "loading"][: self.dice.randint(1, 2)]
            wait_until(lambda: job.status()["state"] not in passed)
            self.victim.kill()
        result = job.wait(timeout=300)
        if self.victim:
            self.victim.wait()
        if isinstance(program, str):
            words = " ".join(
                f"--{name.replace('_', '-')}={it}".replace("=True", "") for name, it in more.items()
            )
            do(f"lockstep verify {program} --input {self.edges} {words}")
        if program != "wcc":
            assert result.report["edges"] == self.graph.number_of_edges()
        assert result.report["vertices"] == len(self.graph)
        assert loses_worker or not self.victim or result.report["attempt"] > 1
        return result.to_dict()


def pagerank(case: Case) -> None:
    expected = nx.pagerank(case.graph, alpha=0.5, weight=None, tol=1e-15, max_iter=1000)
    assert case.run("pagerank", iterations=60, damping=0.5) == pytest.approx(expected, rel=1e-9)


def sssp(case: Case) -> None:
    source = max(sorted(case.graph), key=case.graph.out_degree)
    expected = dict.fromkeys(case.graph, math.inf) | nx.single_source_dijkstra_path_length(case.graph, source)
    assert case.run("sssp", source=source) == expected
    # The workers may keep the graph of the first of these for the second.
    targets = case.dice.sample(sorted(case.graph), min(5, len(case.graph)))
    pairs = write(case.folder / "pairs.parquet", source=[source] * len(targets), target=targets)
    for name in "first", "again":
        routes = replace(case, folder=case.folder / name, victim=None).run("sssp", pairs=pairs, paths=True)
        assert {it: row["value"] for (_, it), row in routes.items()} == {it: expected[it] for it in targets}


def components(case: Case) -> None:
    program, find = case.dice.choice(
        [("wcc", nx.weakly_connected_components), ("scc", nx.strongly_connected_components)]
    )
    found, options = sorted(find(case.graph), key=lambda it: (-len(it), min(it))), {}
    if case.dice.random() < 0.7:
        found, options = found[:1], {"largest": True}
    assert case.run(program, **options) == {vertex: min(it) for it in found for vertex in it}


def cdlp(case: Case) -> None:
    """Its layout adds reversed copies, and it counts a neighbour once for each edge in either direction."""
    labels, graph = {it: it for it in case.graph}, case.graph
    for _ in range(2):
        heard = {it: [b for _, b in graph.out_edges(it)] + [a for a, _ in graph.in_edges(it)] for it in graph}
        heard = {it: sorted(labels[other] for other in others or [it]) for it, others in heard.items()}
        labels = {it: max(votes, key=votes.count) for it, votes in heard.items()}
    assert case.run("cdlp", iterations=2) == labels


class Page(NamedTuple):
    size: float


class Link(NamedTuple):
    target: VertexId
    weight: float


def walks(case: Case) -> None:
    """A program with properties, which itself kills the victim between two of its supersteps."""
    is_plain = case.edges.is_file() and not {"distinct", "min_weight"} & case.options.keys()
    pid, marker = case.victim and case.victim.pid, case.folder.absolute() / "killed"

    @lockstep.program(combiner=sum, vertex_properties=Page, edge_properties=Link if is_plain else None)
    def walk(vertex: Vertex[float, float], messages: Messages[float]) -> None:
        vertex.value = sum(messages) + vertex.properties.size
        if pid and vertex.superstep == 3 and not marker.exists():
            marker.touch()
            os.kill(pid, signal.SIGKILL)
        if vertex.superstep == 5:
            return vertex.vote_to_halt()
        for edge in vertex.edge_properties if is_plain else vertex.edges:
            vertex.send(edge.target, vertex.value * edge.weight)

    # The vertices that the job's own options remove have rows too.
    removed = pq.read_table(case.options["without"])["id"].to_pylist() if "without" in case.options else []
    sizes = {it: float(case.dice.randrange(5)) for it in sorted({*case.graph, *removed[:50]})}
    expected = sizes
    for _ in range(5):
        into = {it: case.graph.in_edges(it, data="weight") for it in case.graph}
        expected = {it: sizes[it] + sum(expected[a] * weight for a, _, weight in into[it]) for it in into}
    pages = case.folder / "pages.csv"
    pages.write_text("id,size\n" + "".join(f"{it},{size}\n" for it, size in sizes.items()))
    assert case.run(walk, vertices=pages, compile="never", loses_worker=False) == expected


QUESTIONS = [pagerank, sssp, components, cdlp, walks]


def draw_options(dice: random.Random, id_of: Callable[[int], Any], vertices: int) -> Options:
    def table(share: float) -> set[Any]:
        strangers = range(vertices, vertices + dice.choice([0, 3, PARTITIONED_IDS]))
        return {id_of(nth) for nth in [*dice.sample(range(vertices), int(share * vertices)), *strangers]}

    options = {"min_weight": 2, "within": table(0.8), "without": table(0.15)}
    options |= dict.fromkeys(["reverse", "undirected", "distinct"], True)
    chances = {"min_weight": 0.2, "undirected": 0.3}
    options = {name: it for name, it in options.items() if dice.random() < chances.get(name, 0.5)}
    # Those that are no vertices must not cancel out.
    if "within" in options and "without" in options:
        options["without"] -= {id_of(nth) for nth in range(vertices + 2, vertices + PARTITIONED_IDS)}
    return options


def with_files(options: Options, stem: Path) -> Options:
    tables = {name: it for name, it in options.items() if isinstance(it, set)}
    return options | {
        name: write(Path(f"{stem}-{name}.parquet"), id=sorted(it)) for name, it in tables.items()
    }


def check(seed: int, client: lockstep.Connection, workers: list[Process]) -> None:
    dice, folder = random.Random(seed), Path(f"case-{seed}")
    folder.mkdir()
    id_of, vertices = IDS[seed % len(IDS)], dice.randint(30, 150)
    ends = [(int(vertices * dice.random() ** 2), dice.randrange(vertices)) for _ in range(2 * vertices)]
    ends += [*dice.choices(ends, k=vertices), *((b, a) for a, b in ends[:20]), (1, 1), (1, 1), (2, 2)]
    edges = [(id_of(a), id_of(b), float(dice.randint(1, 6))) for a, b in dice.choice([sorted, list])(ends)]
    graph = nx.MultiDiGraph()
    graph.add_weighted_edges_from(edges)
    sources, targets, weights = zip(*edges, strict=True)
    path = write(folder / "edges.parquet", source=sources, target=targets, weight=weights)

    options, kind = (
        draw_options(dice, id_of, vertices),
        {"ids": "string"} if isinstance(id_of(0), str) else {},
    )
    if dice.random() < 0.5:
        earlier = draw_options(dice, id_of, vertices)
        layout = dice.choice(["sssp", "cdlp"])
        client.prepare(path, folder / "prepared", program=layout, **with_files(earlier, folder / "earlier"))
        graph, path = changed(graph, earlier), folder / "prepared"
        if earlier.get("undirected"):
            options.pop("undirected", None)
        if dice.random() < 0.3:
            options = {}
    victim = dice.choice(workers) if dice.random() < 0.6 else None
    case = Case(
        dice,
        folder,
        client,
        path,
        with_files(options, folder / "own") | kind,
        changed(graph, options),
        victim,
    )
    print(f"seed {seed}: {path} with {case.options}")
    QUESTIONS[seed % len(QUESTIONS)](case)


@pytest.mark.parametrize("first_seed", range(0, TESTS * SEEDS_A_TEST, SEEDS_A_TEST))
def test_any_mixture_of_options_gives_the_answer_of_networkx(site: Site, first_seed: int) -> None:
    site.lead()
    workers: list[Process] = []
    with lockstep.connect("store") as client:
        for seed in range(first_seed, first_seed + SEEDS_A_TEST):
            workers = [it for it in workers if it.poll() is None]
            workers += [site.work(f"{seed}-{nth}") for nth in range(len(workers), 3)]
            check(seed, client, workers)
