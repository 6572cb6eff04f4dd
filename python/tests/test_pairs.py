"""Routes between pairs, on the whole graph, the divided one and a kept one, against NetworkX."""

import itertools
import json
import math
import random
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import networkx as nx
import pandas as pd
import pytest
from sites import Process, Site, attempt, do, stop
from sites import site as site
from support import wait_until

import lockstep

IDS: list[Callable[[int], Any]] = [
    lambda nth: nth,
    lambda nth: nth * 0x9E37_79B9_7F4A_7C15 % 2**64,
    lambda nth: nth * 3 - 100,
    lambda nth: f"stop {nth * 7919 % 1_000_003}",
    lambda nth: (nth * 7919 % 1_000_003).to_bytes(3, "little"),
]
WEIGHTS: list[Callable[[random.Random], float]] = [
    lambda dice: float(dice.randrange(4)),
    lambda dice: dice.randrange(10) / 10,
    lambda dice: dice.choice([0.0, dice.random(), 1e17]),
]
UNREACHED = {"sssp": math.inf, "bfs": 2**63 - 1}
WHOLE, KEPT = "the workers divide the sources", "the workers have kept this graph"
Pair = tuple[Any, Any]


def streets(
    dice: random.Random, side: int, id_of: Callable[[int], Any] = IDS[0], weight: int = 1
) -> nx.MultiDiGraph:
    """A grid with one-way streets, repeated edges and loops."""
    grid = nx.convert_node_labels_to_integers(nx.grid_2d_graph(side, side)).to_directed()
    ends = [it for it in grid.edges if dice.random() < 0.8]
    ends += [*dice.choices(ends, k=side), (0, 0)]
    graph = nx.MultiDiGraph()
    graph.add_weighted_edges_from((id_of(a), id_of(b), WEIGHTS[weight](dice)) for a, b in ends)
    return graph


def write(path: str, rows: list[tuple[Any, ...]]) -> str:
    pd.DataFrame(rows, columns=["source", "target", "weight"][: len(rows[0])]).to_parquet(path)
    return path


def draw_pairs(dice: random.Random, graph: nx.MultiDiGraph, sources: int, targets: int) -> list[Pair]:
    nodes = list(graph)
    pairs = [(a, b) for a in dice.sample(nodes, sources) for b in dice.sample(nodes, targets)]
    return [*pairs, pairs[0], (nodes[0], nodes[0])]


def check(result: lockstep.Result, graph: nx.MultiDiGraph, pairs: list[Pair], limit: Any = None) -> None:
    program, found = result.report["program"], result.to_dict()
    weight = "weight" if program == "sssp" else None
    lengths = {a: nx.single_source_dijkstra_path_length(graph, a, limit, weight) for a in dict(pairs)}
    expected = {
        (a, b): lengths[a].get(b, UNREACHED[program]) for a, b in pairs if not limit or b in lengths[a]
    }
    assert len(result) == len(expected)
    assert {pair: it["value"] if isinstance(it, dict) else it for pair, it in found.items()} == expected
    for (a, b), row in found.items() if "path" in result.schema.names else []:
        path, length = row["path"], 0.0
        for one, other in itertools.pairwise(path):
            length += min(it.get(weight, 1) for it in graph[one][other].values())
        assert (path[0], path[-1], length) == (a, b, row["value"]) if b in lengths[a] else path == []


def logged(text: str) -> int:
    return Path("processes.log").read_text().count(text)


@pytest.fixture
def workers(site: Site) -> list[Process]:
    site.lead()
    return [site.work(name) for name in "abc"]


@pytest.fixture
def client(workers: list[Process]) -> Iterator[lockstep.Connection]:
    with lockstep.connect("store") as client:
        yield client


@pytest.mark.parametrize("seed", range(len(IDS)))
def test_both_ways_give_the_distances_of_networkx_and_the_same_paths(
    client: lockstep.Connection, seed: int
) -> None:
    dice = random.Random(seed)
    graph = streets(dice, 25, IDS[seed], seed % len(WEIGHTS))
    edges, pairs = write("edges.parquet", list(graph.edges(data="weight"))), draw_pairs(dice, graph, 5, 6)
    table = write("pairs.parquet", pairs)
    ids = {str: "string", bytes: "binary"}.get(type(pairs[0][0]), "number")
    client.prepare(edges, "prepared", ids=ids)
    for program, limit in [("sssp", None), dice.choice([("bfs", None), ("bfs", 15), ("sssp", 6)])]:
        search, answers = getattr(client, program), []
        for where, strict in [(edges, False), (edges, True), ("prepared", False), ("prepared", False)]:
            result = search(where, pairs=pairs, paths=True, max_distance=limit, strict=strict, ids=ids)
            check(result, graph, pairs, limit)
            assert (result.report["messages_sent"] > 0) == strict
            answers.append(result.to_dict())
        assert all(it == answers[0] for it in answers)
        words = f"{program} --input {edges} --pairs {table} --ids {ids} --output {program}-{limit}"
        words += dice.choice([" --paths", " --paths", ""]) + (f" --max-distance {limit}" if limit else "")
        job = do(f"lockstep submit {words} --store store --output-format {dice.choice(['csv', 'parquet'])}")
        do(f"lockstep wait {job.strip()} --store store")
        do(f"lockstep verify {words}")
    assert logged(WHOLE) >= 8 and logged(KEPT) >= 2


def test_the_edges_of_a_hub_are_in_the_whole_graph(client: lockstep.Connection) -> None:
    edges, pairs = [(0, nth, float(nth % 7)) for nth in range(1, 300_000)], [(5, 299_999), (0, 8), (8, 0)]
    result = client.sssp(write("edges.parquet", [*edges, (5, 0, 0.5)]), pairs=pairs, paths=True)
    paths = {pair: (row["value"], row["path"]) for pair, row in result.to_dict().items()}
    assert paths == {(5, 299_999): (0.5, [5, 0, 299_999]), (0, 8): (1, [0, 8]), (8, 0): (math.inf, [])}


@pytest.mark.parametrize("way", ["whole", "kept", "divided", "each source"])
def test_a_lost_worker_costs_only_the_searches_since_the_checkpoint(
    site: Site, client: lockstep.Connection, workers: list[Process], way: str
) -> None:
    dice = random.Random(way)
    graph = streets(dice, 20 if way == "divided" else 100)
    edges = write("edges.parquet", list(graph.edges(data="weight")))
    pairs = draw_pairs(dice, graph, 25 if way == "divided" else 4000, 2)
    question = f"--pairs {write('pairs.parquet', pairs)} --paths"
    if way == "each source":
        Path("seeds.txt").write_text("".join(f"{it}\n" for it in dict(pairs)))
        Path("targets.txt").write_text("".join(f"{it}\n" for _, it in pairs[:5]))
        question = "--each-source --seeds seeds.txt --targets targets.txt"
    if way == "kept":
        client.prepare(edges, edges := "prepared")
    options = "--store store --checkpoint-every 2" + (" --strict" if way == "divided" else "")

    def lose_a_worker(name: str) -> bool:
        """Returns false if the job has ended before the worker did."""
        if way == "kept":
            client.sssp(edges, pairs=pairs[:1])
        kept_before, words = logged(KEPT), f"sssp --input {edges} {question} --output {name}"
        job = client.job(do(f"lockstep submit {words} {options}").strip())
        wait_until(lambda: (it := job.status())["checkpoint_superstep"] or it["state"] in ("done", "failed"))
        workers.pop(dice.randrange(len(workers))).kill()
        was_hit: bool = job.wait(timeout=300).report["attempt"] > 1
        do(f"lockstep verify {words}")
        assert logged(KEPT) - kept_before == (way == "kept")
        return was_hit

    names = iter("defg")
    while not lose_a_worker(name := next(names)):
        workers.append(site.work(name))
    starts = [it for it in Path("processes.log").read_text().splitlines() if "event=attempt" in it]
    assert " superstep=0 " not in starts[-1]


def test_a_graph_that_fits_no_worker_stays_divided_and_within_its_memory(temporary: Path) -> None:
    Path("pairs.txt").write_text("1500 420420\n420420 430000\n420420 1500\n")
    question = "sssp --input generated:road?side=700&weights=fractional --pairs pairs.txt --paths"
    for output, mebibytes in [("divided", 88), ("whole", 400)]:
        ran = attempt(
            f"lockstep run {question} --output {output} --workers 8 --threads 1 --memory {mebibytes}MiB "
            f"--report {output}.json"
        )
        assert ran.returncode == 0, ran.stderr
        report = json.loads(Path(f"{output}.json").read_text())
        assert (report["messages_sent"] > 0) == (output == "divided")
        assert max(it["peak_memory_bytes"] for it in report["workers"]) <= mebibytes << 20
        do(f"lockstep verify {question} --output {output}")


def test_a_kept_graph_answers_only_for_itself(client: lockstep.Connection) -> None:
    def ask(program: str, graph: nx.MultiDiGraph, is_kept: bool, **options: Any) -> None:
        before, pairs = logged(KEPT), draw_pairs(dice, graph, 3, 3)
        check(getattr(client, program)("prepared", pairs=pairs, paths=True, **options), graph, pairs)
        assert logged(KEPT) - before == is_kept

    dice = random.Random(1)
    first = streets(dice, 20)
    client.prepare(first, "prepared")
    ask("sssp", first, False)
    ask("sssp", first, True)
    ask(
        "sssp",
        nx.MultiDiGraph([*first.edges(data=True), *first.reverse().edges(data=True)]),
        False,
        undirected=True,
    )
    ask("sssp", first, False)
    heavy = nx.MultiDiGraph(it for it in first.edges(data=True) if it[2]["weight"] >= 0.2)
    ask("sssp", heavy, False, min_weight=0.2)
    ask("bfs", first, False)
    ask("sssp", first, False)

    # Only the weights differ, and another cluster prepares it, so the workers still keep the first.
    second = nx.MultiDiGraph(
        (a, b, {"weight": (9 - it * 10) // 1 / 10}) for a, b, it in first.edges(data="weight")
    )
    shutil.rmtree("prepared")
    lockstep.prepare(second, "prepared", workers=3)
    ask("sssp", second, False)
    ask("sssp", second, True)
    client.pagerank("prepared")
    ask("sssp", second, False)


def test_a_job_takes_the_workers_that_keep_its_graph_and_spares_those_of_another(
    client: lockstep.Connection,
) -> None:
    for name, weight in ("one", 1.0), ("other", 2.0):
        client.prepare([(1, 2, weight)], name, workers=1)
    holders = []
    for name in "one", "other", "other", "one":
        result = client.sssp(name, pairs=[(1, 2)], workers=1)
        assert result.to_dict() == {(1, 2): 1 + (name == "other")}
        holders += [it["name"] for it in result.report["workers"]]
        client.pagerank([(1, 2)], workers=1)
    assert holders[0] == holders[3] != holders[1] == holders[2] and logged(KEPT) == 2


def test_shortest_path_uses_the_graph_that_a_local_cluster_keeps(site: Site) -> None:
    cluster = site.start("cluster --store store --workers 2")
    wait_until(lambda: attempt("lockstep status --store store").returncode == 0)
    with lockstep.connect("store") as client:
        roads = client.prepare([("a", "b", 1.0), ("b", "c", 1.0), ("a", "c", 3.0)], "prepared", workers=2)
        assert [client.shortest_path(roads, *pair) for pair in ["ac", "ca"]] == [["a", "b", "c"], []]
    stop(cluster)
    assert logged(KEPT) == 1


def test_bad_pairs_are_refused(client: lockstep.Connection) -> None:
    for edges, pairs, complaint in [
        ([(1, 2)], [(1, 44), (1, 2)], 'not a vertex: "44"'),
        ([("a", "b")], [("c", "a")], 'not a vertex: "c"'),
        ([(1, 2**64 - 1)], [(1, -1)], "a negative id"),
    ]:
        with pytest.raises(lockstep.JobError, match=complaint):
            client.sssp(edges, pairs=pairs)
    assert client.sssp([(1, 2)], pairs=[]).to_dict() == {}
    with pytest.raises(lockstep.UsageError, match="only one of"):
        client.sssp([(1, 2)], 1, pairs=[(1, 2)])
    with pytest.raises(lockstep.UsageError, match="needs"):
        client.sssp([(1, 2)], 1, paths=True)
