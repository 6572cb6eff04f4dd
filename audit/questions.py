"""The jobs that the audit submits, and how an output measures against the reference."""

import csv
import io
import itertools
import json
import math
import pickle
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import pyarrow.parquet
import reference
import storage

IN_PYTHON = {file.stem: str(file) for file in (Path(__file__).resolve().parent / "programs").glob("*.py")}
# With leading zeros, strings sort as their numbers do.
STRING_ID = "page/{:020}"


@dataclass
class Question:
    """Without a `graph`, its `words` name the input, and there is no reference."""

    program: str
    words: list
    graph: str = None
    files: dict = field(default_factory=dict)
    edges: int = None
    ids: np.ndarray = None
    values: np.ndarray = None
    # The graph's, if it has more than the output has rows.
    vertices: int = None
    # The content of the table that each of these options names.
    tables: dict = field(default_factory=dict)

    def table_url(self, data: str, option: str) -> str:
        return f"{data}/tables/{storage.digest(self.tables[option])}.tsv"

    def command(self, data: str) -> list:
        """Paths are filled in only now, so that the answers can be worked out on another machine."""
        words = [IN_PYTHON.get(self.words[0], self.words[0]), *self.words[1:]]
        return words + [word for option in self.tables for word in (option, self.table_url(data, option))]

    def is_doomed(self):
        return "--doom" in self.words

    def has_text(self):
        return any(name.endswith(".tsv") for name in self.files)

    def measure(self, output):
        """Facts about an output, for the checker to judge."""
        parts = [name for name in storage.describe_files(output) if name.startswith("part-")]
        rows = sorted(row for name in parts for row in self.parse(name, storage.read(f"{output}/{name}")))
        ids = np.array([vertex for vertex, _ in rows], np.uint64)
        values = np.array([value for _, value in rows], self.values.dtype)
        facts = {"program": self.program, "vertices": self.vertices or len(self.ids), "edges": self.edges}
        facts["ids"] = [storage.digest(it.tobytes()) for it in (ids, self.ids)]
        facts["values"] = [storage.digest(it.tobytes()) for it in (values, self.values)]
        if self.program in ["pagerank", "katz", "heat"] and len(ids) == len(self.ids):
            facts["worst_relative_error"] = float(np.max(np.abs(values - self.values) / self.values))
            facts["sum"] = float(values.sum())
        return facts

    def parse(self, name, content):
        parse_id = parse_string_id if "string" in self.words else int
        parse_value = float if self.values.dtype == float else parse_id
        return [(parse_id(vertex), parse_value(value)) for vertex, value, *_ in read_rows(name, content)]


@dataclass
class Routes(Question):
    """No two pairs have the same target. A row whose source or path is wrong counts as having no distance."""

    sources: dict = field(default_factory=dict)
    weights: dict = field(default_factory=dict)

    def parse(self, name: str, content: bytes) -> list[tuple[int, float]]:
        return [self.judge(*row) for row in read_rows(name, content)]

    def judge(self, target: str | int, value: str | float, source: str | int, path: str | list) -> tuple:
        target, value, source = int(target), float(value), int(source)
        path, length = json.loads(path) if isinstance(path, str) else path, 0.0
        for arc in itertools.pairwise(path):
            length += self.weights.get(arc, math.nan)
        is_path = (path[0], path[-1], length) == (source, target, value) if path else value == math.inf
        return target, value if is_path and self.sources.get(target) == source else math.nan


def read_rows(name: str, content: bytes) -> Iterable:
    if name.endswith(".parquet"):
        table = pyarrow.parquet.ParquetFile(io.BytesIO(content)).read(use_threads=False)
        return zip(*(column.to_pylist() for column in table.columns), strict=True)
    rows = csv.reader(content.decode().splitlines(), delimiter="," if name.endswith(".csv") else "\t")
    return (row for row in rows if row[0] != "id")


def write_table(header: str, rows: Iterable) -> bytes:
    return "".join(f"{row}\n" for row in [header, *rows]).encode()


def draw_routes(graph: reference.Graph, source_count: int = 12) -> dict:
    """Targets lie near their sources, so that a job with `--strict` ends soon too."""
    random, sources, distances = np.random.default_rng(6), {}, {}
    for start in random.choice(len(graph.ids) * 8 // 10, source_count, replace=False):
        found = reference.sssp(graph, source := int(graph.ids[start]))
        for end in start + random.integers(0, 2000, 4):
            sources[int(graph.ids[end])], distances[int(graph.ids[end])] = source, found[end]
    arcs = zip(graph.ids[graph.sources].tolist(), graph.ids[graph.targets].tolist(), strict=True)
    return {
        "edges": len(graph.sources),
        "vertices": len(graph.ids),
        "ids": np.array(sorted(distances), np.uint64),
        "values": np.array([distances[it] for it in sorted(distances)]),
        "tables": {"--pairs": write_table("source\ttarget", (f"{it}\t{to}" for to, it in sources.items()))},
        "sources": sources,
        "weights": dict(zip(arcs, graph.weights.tolist(), strict=True)),
    }


def parse_string_id(text):
    number = int(text[-20:])
    assert text == STRING_ID.format(number), f"{text} was never an id"
    return number


def work_out():
    """Each takes a few seconds on links of 20 Mbit/s."""
    web, ribbon = reference.web(6000, 60_000), reference.ribbon(24, 2500)
    graphs = {
        "web": web,
        "pages": web,
        "ribbon": ribbon,
        "prepared": ribbon,
        "eightfold": reference.eightfold(5000),
        "crawl": reference.crawl(2**16, 10 * 2**16),
    }
    files = {name: graphs[name].files("{}") for name in ["web", "ribbon", "eightfold"]}
    files |= {"pages": web.files(STRING_ID), "prepared": {}, "crawl": graphs["crawl"].parquet_files()}

    def ask(program, name, *flags, subgraph=None, tables=(), **options):
        graph, words = subgraph or graphs[name], [*[program] * (program != "katz"), *flags]
        words += [word for option, value in options.items() for word in (f"--{option}", value)]
        values = getattr(reference, program)(graph, **options)
        edges = len(graph.sources)
        return Question(program, words, name, files[name], edges, graph.ids, values, tables=dict(tables))

    def without(graph, left_out):
        subgraph = reference.within(graph, np.setdiff1d(graph.ids, left_out))
        return {"subgraph": subgraph, "tables": {"--without": write_table("id", left_out)}}

    # The last of these ids is no vertex.
    most = np.append(np.delete(web.ids, np.s_[2::5]), np.uint64(1))
    turned, routes = reference.reversed_and_distinct(reference.within(web, most)), draw_routes(ribbon)
    narrowed = {"subgraph": turned, "tables": {"--within": write_table("id", most)}}

    return [
        ask("checksum", "web", iterations=200),
        ask("checksum", "web", "--no-combiner", iterations=25),
        ask("checksum", "eightfold", iterations=300),
        ask("checksum", "prepared", iterations=100),
        ask("pagerank", "web", iterations=200, damping=0.85),
        ask("pagerank", "pages", "--ids", "string", iterations=200, damping=0.85),
        # With a damping so near 1, PageRank keeps a trace of a lost message to the end.
        ask("pagerank", "ribbon", iterations=100, damping=0.999),
        ask("sssp", "ribbon", source=0),
        ask("sssp", "ribbon", source=30_000),
        ask("sssp", "prepared", source=0),
        ask("wcc", "ribbon"),
        ask("wcc", "web"),
        ask("wcc", "pages", "--ids", "string"),
        ask("bfs", "ribbon", source=0),
        ask("cdlp", "web", iterations=15),
        ask("scc", "web"),
        ask("scc", "pages", "--ids", "string"),
        ask("kcore", "web"),
        ask("triangles", "web"),
        *[ask("katz", "eightfold", iterations=300, alpha=0.125)] * 2,
        ask("stir", "web", "--vertex-timeout", "2s", rounds=200),
        ask("stir", "web", "--doom", 150, rounds=200),
        ask("stir", "web", "--doom", 50, "--hangs", 1, "--vertex-timeout", "2s", rounds=200),
        ask("reshape", "web", rounds=200, every=20),
        ask("reshape", "prepared", rounds=30, every=3),
        ask("heat", "eightfold", rounds=300),
        ask("heat", "eightfold", "--repeatable", rounds=300),
        # Two such jobs must meet in one round before their bits can be compared.
        *[ask("pagerank", "web", "--repeatable", iterations=200, damping=0.85)] * 3,
        # These take enough supersteps to be renumbered, even on one machine.
        ask("checksum", "crawl", iterations=100),
        ask("pagerank", "crawl", iterations=100, damping=0.999),
        ask("stir", "web", "--compile", "never", rounds=100),
        ask("letters", "web", rounds=15),
        ask("checksum", "web", "--reverse", "--distinct", **narrowed, iterations=200),
        ask("pagerank", "web", **without(web, web.ids[::7]), iterations=200, damping=0.85),
        ask("sssp", "prepared", **without(ribbon, ribbon.ids[5::41]), source=0),
        Routes("sssp", ["sssp", "--paths"], "ribbon", files["ribbon"], **routes),
        # A worker that has served one of these keeps its copy of the graph for the next.
        *[Routes("sssp", ["sssp", "--paths"], "prepared", {}, **routes)] * 2,
    ]


def load(cache):
    if not cache.exists():
        cache.write_bytes(pickle.dumps(work_out()))
    return pickle.loads(cache.read_bytes())
