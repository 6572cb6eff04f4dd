"""The jobs that the audit submits, and how an output measures against the reference."""

import io
import pickle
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
        facts = {"program": self.program, "vertices": len(self.ids), "edges": self.edges}
        facts["ids"] = [storage.digest(it.tobytes()) for it in (ids, self.ids)]
        facts["values"] = [storage.digest(it.tobytes()) for it in (values, self.values)]
        if self.program in ["pagerank", "katz", "heat"] and len(ids) == len(self.ids):
            facts["worst_relative_error"] = float(np.max(np.abs(values - self.values) / self.values))
            facts["sum"] = float(values.sum())
        return facts

    def parse(self, name, content):
        if name.endswith(".parquet"):
            table = pyarrow.parquet.ParquetFile(io.BytesIO(content)).read(use_threads=False)
            rows = zip(table["id"].to_pylist(), table["value"].to_pylist(), strict=True)
        else:
            rows = (
                line.split("," if name.endswith(".csv") else "\t") for line in content.decode().splitlines()
            )
        parse_id = parse_string_id if "string" in self.words else int
        parse_value = float if self.values.dtype == float else parse_id
        return [(parse_id(vertex), parse_value(value)) for vertex, value in rows if vertex != "id"]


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

    def ask(program, name, *flags, **options):
        graph, words = (
            graphs[name],
            [*[IN_PYTHON.get(program, program)] * (program != "katz"), *flags],
        )
        words += [word for option, value in options.items() for word in (f"--{option}", value)]
        values = getattr(reference, program)(graph, **options)
        return Question(program, words, name, files[name], len(graph.sources), graph.ids, values)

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
    ]


def load(cache):
    if not cache.exists():
        cache.write_bytes(pickle.dumps(work_out()))
    return pickle.loads(cache.read_bytes())
