"""A random table gives the same graph, or a refusal, in every container, order of columns and kind of id."""

import itertools
import random
import subprocess
import uuid
from collections import namedtuple
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import deltalake
import duckdb
import networkx
import numpy
import pandas
import polars
import pyarrow as pa
import pyarrow.dataset
import pytest
from pyiceberg.catalog.sql import SqlCatalog

import lockstep

Table = dict[str, list[Any]]
Container = Callable[[Table], Any]

IDS: dict[str, Callable[[random.Random], Any]] = {
    "small": lambda dice: dice.randrange(12),
    "signed": lambda dice: dice.randrange(-(2**63), 2**63),
    "string": lambda dice: dice.choice(["", "0", "é,", "a b"]) + str(dice.randrange(99)),
    "bytes": lambda dice: dice.randbytes(7) + b"\0",
    "uuid": lambda dice: uuid.UUID(int=dice.getrandbits(128)),
}


@pytest.fixture(scope="module")
def store(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """This cluster has a worker for each kind of id, and keeps hundreds of jobs out of the shared one."""
    folder = tmp_path_factory.mktemp("store")
    options = f"--workers={len(IDS)}", "--threads=1", f"--store={folder}"
    with subprocess.Popen(["setpriv", "--pdeathsig=KILL", "lockstep", "cluster", *options]) as processes:
        yield folder
        processes.terminate()


def rows_of(table: Table) -> Iterator[tuple[Any, ...]]:
    return zip(*table.values(), strict=True)


def relabelled(table: Table) -> Any:
    """Its rows have labels such as filtering and sorting leave."""
    frame = pandas.DataFrame(table)
    return frame.set_axis([7 * row % 101 for row in range(len(frame))])


NAMED: dict[str, Container] = {
    "dictionary": dict,
    "records": lambda it: [dict(zip(it, row, strict=True)) for row in rows_of(it)],
    "named tuples": lambda it: list(itertools.starmap(namedtuple("Row", list(it)), rows_of(it))),
    "record array": lambda it: pandas.DataFrame(it).to_records(index=False),
    "arrow": pa.table,
    "reader": lambda it: pa.table(it).to_reader(max_chunksize=3),
    "dataset": lambda it: pyarrow.dataset.dataset(pa.table(it)),
    "pandas": pandas.DataFrame,
    "row labels": relabelled,
    "row labels in arrow": lambda it: pa.Table.from_pandas(relabelled(it)),
    "indexed": lambda it: pandas.DataFrame(it).set_index(next(iter(it))),
    "nullable": lambda it: pandas.DataFrame(it).convert_dtypes(),
    "polars": polars.DataFrame,
    "lazy": polars.LazyFrame,
    "series of polars": lambda it: polars.DataFrame(it).to_dict(),
    "duckdb": lambda it: duckdb.connect(config={"arrow_lossless_conversion": True}).from_arrow(pa.table(it)),
}
UNNAMED: dict[str, Container] = {
    "tuples": lambda it: list(rows_of(it)),
    "lists": lambda it: list(map(list, rows_of(it))),
    "array": lambda it: numpy.array(list(rows_of(it)), object),
    "numbered frame": lambda it: pandas.DataFrame(rows_of(it)),
}
# These cannot hold every table, or say clearly which one they hold, so they alone may be refused.
DOUBTFUL: dict[str, Container] = {
    "columns": lambda it: tuple(numpy.array(column, object) for column in it.values()),
    "series": lambda it: pandas.Series(*reversed(it.values())),
    "filtered series": lambda it: relabelled(it).squeeze(axis=1).rename(None if len(it) == 1 else {}),
    "numbered frame with labels": lambda it: relabelled(it).set_axis(range(len(it)), axis=1),
}


class Case:
    """A graph with an isolated vertex, and tables about its vertices."""

    def __init__(self, kind: str, seed: str) -> None:
        self.dice = dice = random.Random(f"{kind} {seed}")
        ids = list(dict.fromkeys(IDS[kind](dice) for _ in range(99)))[:8]
        ends = {"src_id": ids[:7] * 2, "dest": dice.choices(ids[:7], k=14)}
        self.edges: Table = ends | {"cost": [dice.randrange(1, 40) / 4 for _ in range(14)]}
        self.vertices: Table = {"node_id": ids[3:]}
        self.seeds: Table = {"id": dice.sample(ids, 4), "weight": dice.sample(range(1, 9), 4)}
        self.bare_seeds: Table = {"id": dice.sample(ids, 2)}
        self.initial: Table = {"id": ids, "rank": [share / 36 for share in dice.sample(range(1, 9), 8)]}
        self.graph = networkx.MultiDiGraph()
        self.graph.add_nodes_from(ids)
        self.graph.add_weighted_edges_from(rows_of(self.edges))

    def shuffled(self, table: Table) -> Table:
        """The edges also get columns that could pass for ids of another kind."""
        if table is self.edges:
            table = table | {"year": [1] * 14, "month": [2] * 14, "kind": ["a"] * 14, "note": ["b"] * 14}
        return dict(self.dice.sample(list(table.items()), len(table)))

    def ranks(self, seeds: Table, before: dict[Any, float]) -> dict[Any, float]:
        weights = seeds.get("weight", [1] * len(seeds["id"]))
        shares = {id: weight / sum(weights) for id, weight in zip(seeds["id"], weights, strict=True)}
        degrees = self.graph.out_degree(weight="weight")
        jumping = 0.15 + 0.85 * sum(rank for id, rank in before.items() if not degrees[id])
        ranks = {id: jumping * shares.get(id, 0) for id in before}
        for source, target, weight in rows_of(self.edges):
            ranks[target] += 0.85 * before[source] * weight / degrees[source]
        return ranks

    def check(self, cluster: Any, seeds: Table, given: dict[str, Any], before: Any = None) -> lockstep.Result:
        """Makes one update of PageRank, with what is `given` in place of the plain tables."""
        plain = {"edges": self.edges, "vertices": self.vertices, "seeds": seeds, "initial": self.initial}
        result = cluster.pagerank(**plain | given, weighted=True, iterations=1, workers=1)
        ranks = self.ranks(seeds, before or dict(rows_of(self.initial)))
        expected = {getattr(id, "bytes", id): rank for id, rank in ranks.items()}
        assert result.to_dict() == pytest.approx(expected, rel=1e-8)
        return result

    def check_container(self, cluster: Any, hold: Container) -> None:
        given = {name: hold(getattr(self, name)) for name in ("edges", "vertices", "seeds", "initial")}
        result = self.check(cluster, self.seeds, given)
        ways_back = [result, result.to_dict(), result.to_pandas(), result.to_polars(), result.to_arrow()]
        back = self.dice.choice([*ways_back, hold(result.to_arrow().to_pydict())])
        before = self.ranks(self.seeds, dict(rows_of(self.initial)))
        self.check(cluster, self.bare_seeds, {"initial": back, "seeds": hold(self.bare_seeds)}, before)


def for_each_kind(seed: str, check: Callable[[Case], None]) -> None:
    with ThreadPoolExecutor(len(IDS)) as pool:
        list(pool.map(check, [Case(kind, seed) for kind in IDS]))


@pytest.mark.parametrize("name", NAMED)
def test_columns_with_names_give_the_same_graph_in_any_order(name: str, cluster: Any) -> None:
    for_each_kind(name, lambda case: case.check_container(cluster, lambda it: NAMED[name](case.shuffled(it))))


@pytest.mark.parametrize("name", UNNAMED)
def test_rows_without_names_give_the_same_graph(name: str, cluster: Any) -> None:
    for_each_kind(name, lambda case: case.check_container(cluster, UNNAMED[name]))


@pytest.mark.parametrize("name", DOUBTFUL)
def test_any_other_container_gives_the_same_graph_or_a_refusal(name: str, cluster: Any) -> None:
    def check(case: Case) -> None:
        uses = [("edges", case.edges), ("vertices", case.vertices), ("initial", case.initial)]
        for role, table in *uses[name == "series" :], ("seeds", case.seeds), ("seeds", case.bare_seeds):
            given = {role: DOUBTFUL[name](table), "missing_seeds": "skip"}
            with suppress(lockstep.UsageError, lockstep.JobError):
                case.check(cluster, table if role == "seeds" else case.seeds, given)

    for_each_kind(name, check)


@pytest.mark.parametrize("kind", [kind for kind in IDS if kind != "uuid"])
def test_delta_and_iceberg_give_the_same_graph(kind: str, cluster: Any, tmp_path: Path) -> None:
    case = Case(kind, "snapshots")
    rows = pa.table(case.shuffled(case.edges))
    deltalake.write_deltalake(tmp_path / "delta", rows, partition_by=["year"])
    catalog = SqlCatalog("test", uri="sqlite://", warehouse=str(tmp_path))
    catalog.create_namespace("web")
    (iceberg := catalog.create_table("web.links", rows.schema)).append(rows)
    for edges in tmp_path / "delta", iceberg:
        case.check(cluster, case.seeds, {"edges": edges})
