"""The engines that `bench/peers` sets beside the built-in programs other than PageRank."""

import itertools
import json
import shutil
import sys
from argparse import Namespace
from pathlib import Path

import environment
from common import call
from environment import ENGINES, PYTHON
from peer_runs import Figures, SparkJob, run_peer


class ExactPeer:
    """An engine that must give Lockstep's answer, so that each checks the other."""

    def __init__(self, options: Namespace, folder: Path) -> None:
        self.options = options

    def check(self, output: Path, lockstep_output: Path) -> Figures:
        form = "labels" if self.options.program in ("wcc", "scc") else "numbers"
        call(PYTHON, ENGINES / "same_answer.py", form, output, lockstep_output)
        return {}


class Library(ExactPeer):
    package: str
    script: str

    @property
    def version(self) -> str:
        return f"{environment.version(self.package)}, Polars {environment.version('polars')}"

    def run(self, output: Path) -> Figures:
        return run_peer(
            [PYTHON, ENGINES / self.script, self.options.program, self.options.input, output], output
        )


class Scipy(Library):
    package, script = "scipy", "scipy_components.py"


class Networkit(Library):
    package, script = "networkit", "networkit_structure.py"


class NetworkitLouvain(Networkit):
    """Many answers are right. Lockstep's fails if it is 2% worse whichever way repeated edges are counted."""

    def check(self, output: Path, lockstep_output: Path) -> Figures:
        theirs, ours = json.loads(
            call(PYTHON, ENGINES / "modularity.py", self.options.input, output, lockstep_output)
        )
        if all(own < 0.98 * other for own, other in zip(ours, theirs, strict=True)):
            sys.exit(f"Lockstep's modularities are {ours}, and NetworKit's are {theirs}")
        return {"modularity": theirs, "lockstep_modularity": ours}


class Graphframes(ExactPeer):
    def __init__(self, options: Namespace, folder: Path) -> None:
        super().__init__(options, folder)
        self.job = SparkJob("GraphframesJob", options.cores, folder, environment.install_graphframes())
        self.version = (
            f"{environment.GRAPHFRAMES_VERSION}, {options.graphframes_algorithm}, Spark {self.job.version}"
        )

    def run(self, output: Path) -> Figures:
        return self.job.run(self.options.input, output, self.options.graphframes_algorithm)


class Hyperball:
    """webgraph-cli's HyperBall with as many registers.

    Both answers are estimates, so each is compared with exact searches. Every trial has another seed.
    """

    version = environment.WEBGRAPH_VERSION

    def __init__(self, options: Namespace, folder: Path) -> None:
        self.options, self.folder = options, folder
        self.seeds = itertools.count()
        self.programs = environment.install_webgraph()

    def run(self, output: Path) -> Figures:
        edges, scratch = self.options.input, self.folder / "webgraph-scratch"
        graph = json.loads(
            call(PYTHON, ENGINES / "distinct_edges.py", edges, self.folder / "distinct.parquet")
        )
        job = [self.programs, edges, graph["largest_id"] + 1, scratch, output, next(self.seeds)]
        figures = run_peer([sys.executable, ENGINES / "webgraph_harmonic.py", *job], output)
        shutil.rmtree(scratch)
        return figures

    def check(self, output: Path, lockstep_output: Path) -> Figures:
        job = [self.options.input, self.folder / "exact.parquet", output, lockstep_output]
        return dict(json.loads(call(PYTHON, ENGINES / "harmonic_errors.py", *job)))
