"""The engines that `bench/peers` sets beside `pagerank`."""

import functools
import json
import os
import shutil
import sys

import environment
from common import call
from environment import ENGINES, PYTHON
from peer_runs import SparkJob, run_peer

MAX_RELATIVE_ERROR = 1e-9
# After this many, the ranks are within 2 x 0.85^250 = 5e-18 of their limit in all, which is less than rounding.
ITERATIONS_TO_THE_LIMIT = 250
# webgraph-cli stops once its bound on the summed error is below a threshold. It is timed with one that it does not reach.
WEBGRAPH_THRESHOLDS = {"timed": 1e-300, "to the limit": 1e-14}
ROUNDING_OF_A_SUM = 1e-12


class Networkit:
    """Has Lockstep's formula, so each checks the other."""

    def __init__(self, options, folder):
        self.options = options
        self.version = f"{environment.version('networkit')}, Polars {environment.version('polars')}"

    def run(self, output, dangling="spread"):
        job = [self.options.input, output, self.options.iterations, dangling]
        return run_peer([PYTHON, ENGINES / "networkit_job.py", *job], output)

    def check(self, output, lockstep_output):
        return {"from_lockstep": require_agreement(output, lockstep_output)}


class Spark:
    """GraphX in local mode. It drops dangling rank, so NetworKit, told to do the same, checks it."""

    def __init__(self, options, folder):
        self.options = options
        self.folder = folder
        self.job = SparkJob("GraphxJob", options.cores, folder)
        self.version = self.job.version

    def run(self, output):
        return self.job.run(self.options.input, output, self.options.iterations)

    def check(self, output, lockstep_output):
        expected = self.folder / "without-dangling-rank"
        if not expected.exists():
            Networkit(self.options, self.folder).run(expected, dangling="drop")
        return {
            "from_lockstep": distance(output, lockstep_output, "mean-is-one"),
            "from_its_formula": require_agreement(output, expected, "mean-is-one"),
        }


class Webgraph:
    """Gauss-Seidel iteration on the graph without its repeated edges. Only its limit is that of Lockstep's formula."""

    def __init__(self, options, folder):
        self.options = options
        self.folder = folder
        self.programs = environment.install_webgraph()
        self.version = environment.WEBGRAPH_VERSION
        self.scratch = folder / "webgraph-scratch"
        self.distinct = folder / "distinct.parquet"
        self.limit = folder / "limit"

    @functools.cached_property
    def graph(self):
        return json.loads(call(PYTHON, ENGINES / "distinct_edges.py", self.options.input, self.distinct))

    def job(self, output, iterations, purpose):
        job = [self.programs, self.options.input, self.graph["largest_id"] + 1, self.scratch, output, iterations]
        return [sys.executable, ENGINES / "webgraph_job.py", *job, WEBGRAPH_THRESHOLDS[purpose]]

    def run(self, output):
        job = self.job(output, self.options.iterations, "timed")
        os.sync()
        figures = run_peer(job, output)
        self.error_bound = figures.pop("error_bound")
        return {**figures, "load": figures["convert"] + figures["load"], "load_after_converting": figures["load"]}

    def check(self, output, lockstep_output):
        if not self.limit.exists():
            self.compare_limits()
        shutil.rmtree(self.scratch)
        found = distance(output, self.limit, "array")
        # Dividing by a sum that has the same error can double the error.
        if not found["summed"] <= 2 * self.error_bound / found["divided_by"] + ROUNDING_OF_A_SUM:
            sys.exit(f"webgraph-cli is further from the limit than its own bound of {self.error_bound}: {found}")
        return {
            "from_lockstep": distance(output, lockstep_output, "array"),
            "from_its_limit": found,
            "between_the_limits": self.between_the_limits,
            "distinct_edges": self.graph["edges"],
        }

    def compare_limits(self):
        job = ["pagerank", "--input", self.distinct, "--output", self.limit, "--iterations", ITERATIONS_TO_THE_LIMIT]
        call(self.options.binary, "run", *job, "--workers", self.options.cores, "--threads", 1)
        own_limit = self.folder / "webgraph-limit"
        call(*self.job(own_limit, ITERATIONS_TO_THE_LIMIT, "to the limit"))
        self.between_the_limits = require_agreement(own_limit, self.limit, "array")


def distance(*arguments):
    figures = json.loads(call(PYTHON, ENGINES / "distance.py", *arguments))
    return {name: float(f"{figure:.3g}") for name, figure in figures.items()}


def require_agreement(output, expected, *scale):
    found = distance(output, expected, *scale)
    if not found["worst_relative"] <= MAX_RELATIVE_ERROR:
        sys.exit(f"the ranks of {output.name} are not those of {expected.name}: {found}")
    return found
