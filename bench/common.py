"""What the benchmarks share: building Lockstep, running it through its public commands, and its report."""

import argparse
import contextlib
import json
import os
import platform
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
ENDED = {"done", "failed", "cancelled"}

sys.path.append(str(ROOT / "audit"))
from processes import Processes


def option_parser(description, scale=24, trials=3, has_one_graph=True):
    """A parser with the options that choose the graph, the binary and the number of trials."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    if has_one_graph:
        add("--kind", default="web", choices=["web", "power-law", "road", "duplicates"], help="the graph (web)")
        add("--input", help="use these edges instead of generating a graph")
    add("--scale", type=int, default=scale, help="about 2^SCALE vertices (%(default)s)")
    add("--seed", type=int, default=1, help="the graph's seed (1)")
    add("--trials", type=positive, default=trials, help="how often to run the job (%(default)s)")
    add("--binary", help="time this `lockstep` instead of building one")
    add("--folder", help="where the graph and all that is written go (the temporary folder)")
    return parser


def add_job_options(parser, has_one_graph=True):
    """For the benchmarks that run Lockstep alone."""
    add = parser.add_argument
    if has_one_graph:
        add("--ids", default="natural", choices=["natural", "scrambled", "random"], help="(natural)")
    add("--workers", type=int, default=16, help="worker processes (16)")
    add("--threads", type=int, default=1, help="for each worker (1)")
    add("--pin", action="store_true", help="confine the cluster to workers x threads cores")
    add("--verifier", help="check the answers with this `lockstep` (the one that is timed)")
    add("--cache", help="a folder that keeps the reference's answers from one call to the next")
    add("job_options", nargs="*", metavar="-- JOB-OPTION", help="passed on to the job")


def choose_cores(parser, options):
    cores, wanted = sorted(os.sched_getaffinity(0)), options.workers * options.threads
    if options.pin and wanted > len(cores):
        parser.error(f"--pin needs {wanted} cores, and there are {len(cores)}")
    return cores[:wanted] if options.pin else cores


def positive(text):
    if int(text) < 1:
        raise argparse.ArgumentTypeError("must be at least 1")
    return int(text)


def work_folder(options):
    """A temporary folder that is removed on SIGTERM too."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    return tempfile.TemporaryDirectory(prefix="bench-", dir=options.folder)


def call(*words, **how):
    """Runs a command to its end and returns its standard output. Its log shows only if it fails."""
    command = list(map(str, words))
    result = subprocess.run(command, capture_output=True, text=True, **how)
    if result.returncode != 0:
        sys.exit(f"{' '.join(command)} exited with {result.returncode}:\n{result.stderr}")
    return result.stdout.strip()


class Cluster(Processes):
    """A coordinator and workers that a benchmark can signal. Each leads a process group, with its children."""

    def __init__(self, binary, store, worker_options, coordinator_options=()):
        super().__init__(binary, store)
        # A worker that is killed leaves its checkpoints in its scratch folder.
        self.scratch = self.enter_context(tempfile.TemporaryDirectory())
        self.coordinator_options, self.worker_options, self.workers = coordinator_options, worker_options, {}

    def start(self, words, cores):
        """The process is killed when the cluster ends."""
        env = {"LOCKSTEP_LOG": "error", **os.environ, "TMPDIR": self.scratch, "LOCKSTEP_CREATE_STORE": "1"}
        return super().start(words, env=env, preexec_fn=lambda: os.sched_setaffinity(0, cores))

    def add_workers(self, cores_by_name, coordinator_cores=None):
        """Returns once they have joined. The coordinator starts with the first workers, by default on their cores."""
        if not self.workers:
            cores = coordinator_cores or set().union(*cores_by_name.values())
            self.start_node("coordinator", *self.coordinator_options, cores=cores)
        for name, cores in cores_by_name.items():
            self.workers[name] = self.start_node("worker", "--name", name, *self.worker_options, cores=cores)
        self.await_workers(cores_by_name)

    def signal(self, name, number):
        os.killpg(self.workers[name].pid, number)

    def call(self, command, *words):
        return call(self.binary, command, "--store", self.store, *words)


def build():
    command = ["cargo", "build", "--release", "--bin", "lockstep", "--message-format=json-render-diagnostics"]
    messages = subprocess.run(command, cwd=ROOT, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    return [path for message in messages if (path := json.loads(message).get("executable"))][-1]


def generate(binary, options, output, *more):
    graph = ["--scale", options.scale, "--seed", options.seed, *more]
    return json.loads(call(binary, "generate", options.kind, "--output", output, *graph))


def verify(binary, options, *question):
    cache = ["--cache", options.cache] if options.cache else []
    return json.loads(call(options.verifier or binary, "verify", *question, *cache))


def peak_memory_bytes(report):
    """The sum of the workers' peaks, which need not have come at the same moment."""
    return sum(worker["peak_memory_bytes"] for worker in report["workers"])


def machine_memory_bytes():
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


def describe_machine(cores):
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    models = (line.partition(":")[2].strip() for line in lines if line.startswith("model name"))
    return f"{cores} cores of {next(models, platform.machine())}, {machine_memory_bytes() / 2**30:.0f} GiB"
