"""The backend for NetworkX, held to NetworkX's own tests and answers."""

import math
import os
import random
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from decimal import Decimal
from fractions import Fraction
from pathlib import Path
from typing import Any

import networkx as nx
import numpy
import pytest
from test_pages import ROOT, run_page

import lockstep
from lockstep import networkx_backend as backend
from lockstep import networkx_edges

ITS_TESTS = [
    "components.tests.test_connected",
    "components.tests.test_strongly_connected",
    "components.tests.test_weakly_connected",
    "link_analysis.tests.test_pagerank",
    "shortest_paths.tests.test_unweighted",
    "shortest_paths.tests.test_weighted",
    "tests.test_cluster",
    "tests.test_core",
]
# This one expects strong components in the order in which Tarjan's algorithm finds them.
DIFFERS = "test_condensation_mapping_and_members"


@pytest.fixture
def own_store(tmp_path: Path) -> Iterator[Path]:
    """Connects to a new cluster, since hundreds of jobs would crowd the listing of the shared one."""
    store = tmp_path / "store"
    words = f"setpriv --pdeathsig KILL lockstep cluster --workers 2 --threads 1 --store {store}".split()
    with subprocess.Popen(words) as cluster:
        try:
            with lockstep.connect(store):
                yield store
        finally:
            cluster.terminate()


@pytest.fixture
def registered(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Gives child processes the entry point that an installed package has."""
    points = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["entry-points"]
    (folder := tmp_path / "lockstep_graph-0.dist-info").mkdir()
    (folder / "METADATA").write_text("Name: lockstep-graph\n")
    module = points["networkx.backends"]["lockstep"]
    (folder / "entry_points.txt").write_text(f"[networkx.backends]\nlockstep = {module}\n")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)


@pytest.mark.usefixtures("registered", "temporary")
def test_networkx_passes_its_own_tests_through_the_backend(own_store: Path) -> None:
    Path("connecting.py").write_text(f"import lockstep\nlockstep.connect({str(own_store)!r})\n")
    modules = [f"networkx.algorithms.{name}" for name in ITS_TESTS]
    subprocess.run(
        [
            sys.executable,
            "-m",
            "pytest",
            "-q",
            "-p",
            "connecting",
            "-k",
            f"not {DIFFERS}",
            "--pyargs",
            *modules,
        ],
        env=os.environ | {"NETWORKX_TEST_BACKEND": "lockstep", "NETWORKX_FALLBACK_TO_NX": "1"},
        check=True,
    )
    with lockstep.connect(own_store) as cluster:
        programs = {job["program"] for job in cluster.status()["jobs"]}
    assert programs == {"bfs", "kcore", "lcc", "pagerank", "scc", "sssp", "triangles", "wcc"}


@pytest.mark.usefixtures("registered", "temporary")
def test_the_page_on_networkx_runs() -> None:
    run_page("docs/networkx.md", store="")


def awkward(kind: type) -> Any:
    """Returns a graph with nodes of mixed types, isolated nodes, self-loops, and zero and missing weights."""
    chance, graph = random.Random(7), kind()
    nodes = [*range(20), *((n, "x") for n in range(10)), *"abcdefgh", frozenset([1]), 2.5]
    graph.add_nodes_from([*nodes, "alone"])
    for u, v in [(0, 0), (0, 1), (0, 1), *(chance.choices(nodes, k=2) for _ in range(110))]:
        weights = {"weight": chance.choice([0, chance.random()]), "hours": chance.randrange(9)}
        graph.add_edge(u, v, **weights if chance.random() < 0.8 else {})
    return graph


@pytest.mark.usefixtures("own_store")
@pytest.mark.parametrize("kind", [nx.Graph, nx.DiGraph, nx.MultiGraph, nx.MultiDiGraph])
@pytest.mark.parametrize("has_edges", [True, False])
def test_the_backend_gives_networkxs_answers(kind: type, has_edges: bool) -> None:
    graph = awkward(kind) if has_edges else nx.create_empty_copy(awkward(kind))
    calls: list[tuple[str, dict[str, Any]]] = [
        ("pagerank", {}),
        ("pagerank", {"weight": None, "alpha": 0.5, "nstart": {0: 3, "a": 1}}),
        ("pagerank", {"weight": "hours", "personalization": {"a": 2, (1, "x"): 1, "no node": 5}}),
        ("single_source_dijkstra_path_length", {"source": 0}),
        ("multi_source_dijkstra_path_length", {"sources": {0, "a"}, "weight": "hours", "cutoff": 6}),
        (
            "single_source_dijkstra_path_length",
            {"source": 0, "weight": lambda u, v, _: len(str(v)) % 3 or None},
        ),
        ("single_source_shortest_path_length", {"source": 0}),
        ("single_source_shortest_path_length", {"source": 0, "cutoff": 1.5}),
        ("single_source_shortest_path_length", {"source": 0, "cutoff": 0}),
    ]
    if kind is nx.Graph:
        calls += [("clustering", {}), ("triangles", {})]
        simple = nx.restricted_view(graph, [], list(nx.selfloop_edges(graph)))
        assert backend.core_number(simple) == nx.core_number(simple)
    for name, options in calls:
        expected = getattr(nx, name)(graph, **options)
        assert getattr(backend, name)(graph, **options) == pytest.approx(expected, rel=1e-9, abs=0), options
    for prefix in ["weakly_", "strongly_"] if graph.is_directed() else [""]:
        found, expected = (getattr(it, f"{prefix}connected_components")(graph) for it in (backend, nx))
        assert set(map(frozenset, found)) == set(map(frozenset, expected))


@pytest.mark.usefixtures("own_store")
def test_the_backend_declines_what_it_would_answer_differently() -> None:
    for weight in -1, float("inf"), Fraction(1, 3), 2**53 + 1:
        with pytest.raises(NotImplementedError):
            backend.single_source_dijkstra_path_length(nx.DiGraph([(0, 1, {"weight": weight})]), 0)
    with pytest.raises(NotImplementedError):
        backend.clustering(awkward(nx.DiGraph))
    with pytest.raises(nx.PowerIterationFailedConvergence):
        backend.pagerank(awkward(nx.DiGraph), max_iter=2)


def test_a_start_without_any_weight_never_converges() -> None:
    with pytest.raises(nx.PowerIterationFailedConvergence):
        backend.pagerank(nx.path_graph(3), nstart={0: 0})


def test_a_declined_call_draws_no_random_number() -> None:
    with pytest.raises(NotImplementedError):
        backend.louvain_communities(path_of(Fraction(1, 3)), seed=(dice := random.Random(1)))
    assert dice.getstate() == random.Random(1).getstate()


def path_of(weight: Any) -> Any:
    return nx.Graph((node, node + 1, {"weight": weight}) for node in range(3))


@pytest.mark.parametrize(
    "name, weight, options",
    [
        ("single_source_dijkstra_path_length", numpy.float32(0.1), {"source": 0}),
        ("single_source_dijkstra_path_length", numpy.int8(100), {"source": 0}),
        ("single_source_dijkstra_path_length", numpy.timedelta64(1, "s"), {"source": 0}),
        ("single_source_dijkstra_path_length", 1e308, {"source": 0}),
        ("single_source_dijkstra_path_length", 1, {"source": 0, "cutoff": Decimal(2)}),
        ("single_source_dijkstra_path_length", 0.7, {"source": 0, "cutoff": numpy.float32(0.7)}),
        ("single_source_dijkstra_path_length", 1, {"source": 0, "cutoff": 0, "weight": lambda u, *_: [1][u]}),
        ("single_source_shortest_path_length", 1, {"source": 0, "cutoff": math.nan}),
        ("dijkstra_path", 1, {"source": 0, "target": None}),
        ("pagerank", 4e307, {}),
        ("pagerank", 1, {"alpha": Decimal("0.5")}),
        ("pagerank", 1, {"personalization": {0: 1e308, 1: 1e308}}),
        ("louvain_communities", 10**400, {}),
    ],
    ids=lambda it: f"{it!s:.20}",
)
def test_numbers_that_networkx_treats_otherwise_are_declined(
    name: str, weight: Any, options: dict[str, Any]
) -> None:
    with pytest.raises(NotImplementedError):
        getattr(backend, name)(path_of(weight), **options)


class Lonely(nx.Graph):
    def neighbors(self, node: Any) -> Iterator[Any]:
        return iter(())


class Dated(nx.DiGraph):
    def __init__(self, edges: Any, year: int) -> None:
        super().__init__(edges, year=year)

    def to_directed_class(self) -> type:
        return Dated


NOT_THEIR_EDGES = [Lonely([(0, 1)]), nx.subgraph_view(nx.path_graph(3), filter_edge=lambda u, v: u > v)]


@pytest.mark.parametrize("graph", NOT_THEIR_EDGES)
def test_a_graph_that_is_not_simply_its_edges_is_declined(graph: Any) -> None:
    with pytest.raises(NotImplementedError):
        backend.convert_from_nx(graph)


@pytest.mark.usefixtures("cluster")
@pytest.mark.parametrize("kind", [nx.Graph, nx.MultiDiGraph])
def test_edges_are_listed_once_and_no_change_is_missed(kind: type) -> None:
    graph = nx.path_graph(5, kind)
    view = nx.subgraph_view(graph)

    def assert_distances_are_networkxs() -> None:
        for it in graph, view:
            assert backend.single_source_dijkstra_path_length(it, 0) == nx.shortest_path_length(
                it, 0, None, "weight"
            )

    listed = networkx_edges.from_each_end(graph)
    next(iter(graph.edges(data=True)))[2]["weight"] = 7
    assert_distances_are_networkxs()
    assert networkx_edges.from_each_end(graph).sources is listed.sources
    graph.remove_edge(3, 4)
    graph.add_edge(0, 4, weight=2)
    assert_distances_are_networkxs()
    with pytest.raises(nx.NetworkXError):
        graph.add_edges_from([(0, 2), (1,)])
    assert_distances_are_networkxs()


@pytest.mark.usefixtures("cluster")
def test_a_subclass_that_only_builds_graphs_otherwise_is_read() -> None:
    graph = backend.convert_from_nx(Dated([(0, 1)], 1999))
    assert backend.single_source_dijkstra_path_length(graph, 0) == {0: 0, 1: 1}


@pytest.mark.usefixtures("cluster")
@pytest.mark.parametrize("kind", [nx.DiGraph, nx.MultiDiGraph])
def test_an_undirected_view_whose_directions_differ_has_networkxs_answers(kind: type) -> None:
    (directed := kind()).add_weighted_edges_from([(0, 1, 1), (1, 0, 7), (1, 2, 3), (2, 2, 1)])
    view = nx.to_undirected(directed)
    assert backend.pagerank(view) == pytest.approx(nx.pagerank(view), rel=1e-9)
    assert backend.single_source_dijkstra_path_length(view, 2) == nx.single_source_dijkstra_path_length(
        view, 2
    )
