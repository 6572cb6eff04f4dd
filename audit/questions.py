"""The jobs that the audit submits, and how an output measures against the reference."""

import io
import pickle
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow.parquet
import reference
import storage

STIR = str(Path(__file__).resolve().parent / "programs" / "stir.py")


@dataclass
class Question:
    program: str
    graph: str
    words: list
    ids: np.ndarray
    values: np.ndarray
    edges: int

    def measure(self, output):
        """Facts about an output, for the checker to judge."""
        parts = [name for name in storage.describe_files(output) if name.startswith("part-")]
        rows = sorted(row for name in parts for row in self.parse(name, storage.read(f"{output}/{name}")))
        ids, values = (
            np.array([it[0] for it in rows], np.uint64),
            np.array([it[1] for it in rows], self.values.dtype),
        )
        facts = {"program": self.program, "vertices": len(self.ids), "edges": self.edges}
        facts["ids"] = [storage.digest(it.tobytes()) for it in (ids, self.ids)]
        facts["values"] = [storage.digest(it.tobytes()) for it in (values, self.values)]
        if self.program in ["pagerank", "katz"] and len(ids) == len(self.ids):
            facts["worst_relative_error"] = float(np.max(np.abs(values - self.values) / self.values))
            facts["sum"] = float(values.sum())
        return facts

    def parse(self, name, content):
        if name.endswith(".parquet"):
            table = pyarrow.parquet.ParquetFile(io.BytesIO(content)).read(use_threads=False)
            return zip(table["id"].to_pylist(), table["value"].to_pylist(), strict=True)
        number = float if self.values.dtype == float else int
        lines = (line.split("," if name.endswith(".csv") else "\t") for line in content.decode().splitlines())
        return [(int(vertex), number(value)) for vertex, value in lines if vertex != "id"]


def work_out():
    """The graphs' files by path, and the questions. Each takes a few seconds on links of 20 Mbit/s."""
    graphs = {"web": reference.web(6000, 60_000), "eightfold": reference.eightfold(5000)}
    graphs["ribbon"] = reference.ribbon(24, 2500)

    def ask(program, name, **options):
        graph, words = graphs[name], {"stir": [STIR], "katz": []}.get(program, [program])
        words += [word for option, value in options.items() for word in (f"--{option}", value)]
        values = getattr(reference, program)(graph, **options)
        return Question(program, name, words, graph.ids, values, len(graph.sources))

    questions = [ask("checksum", "web", iterations=200), ask("checksum", "eightfold", iterations=300)]
    # With a damping so near 1, PageRank keeps a trace of a lost message to the end.
    questions += [ask("pagerank", "web", iterations=200, damping=0.85)]
    questions += [ask("pagerank", "ribbon", iterations=100, damping=0.999)]
    questions += [ask("sssp", "ribbon", source=0), ask("sssp", "ribbon", source=30_000), ask("wcc", "ribbon")]
    questions += [ask("katz", "eightfold", iterations=300, alpha=0.125), ask("stir", "web", rounds=200)]
    questions += [ask("bfs", "ribbon", source=0), ask("cdlp", "web", iterations=15), ask("wcc", "web")]
    questions += [ask("stir", "web", rounds=200, doom=150), ask("checksum", "web", iterations=25)]
    questions[-1].words.append("--no-combiner")
    files = {f"{name}/{file}": text for name, graph in graphs.items() for file, text in graph.files().items()}
    return files, questions


def load(cache):
    if not cache.exists():
        cache.write_bytes(pickle.dumps(work_out()))
    return pickle.loads(cache.read_bytes())
