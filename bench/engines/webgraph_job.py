"""webgraph-cli's own PageRank, from tab-separated edges to an array of ranks. Prints the seconds of each phase as JSON.

usage: webgraph_job.py PROGRAMS INPUT NODES SCRATCH OUTPUT ITERATIONS THRESHOLD

PROGRAMS is the folder that holds webgraph-cli's. It ranks the transpose, in its own format and with an index of the
offsets, so the edges are first converted into SCRATCH, unless an earlier call has left them there.
"""

import json
import os
import re
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

THREADS = ["--num-threads", str(len(os.sched_getaffinity(0)))]


def convert(program, folder, nodes, transpose):
    """Reading the columns the other way round gives the transpose without a second sort."""
    scratch = {**os.environ, "TMPDIR": str(transpose.parent)}
    columns = ["--source-column", "1", "--target-column", "0"]
    with subprocess.Popen(["cat", *sorted(Path(folder).glob("*.tsv"))], stdout=subprocess.PIPE) as edges:
        command = [program, "from", "arcs", "--num-nodes", nodes, *columns, *THREADS, transpose]
        subprocess.run(command, stdin=edges.stdout, env=scratch, check=True)
    subprocess.run([program, "build", "ef", transpose], check=True)


def rank(program, transpose, output, iterations, threshold):
    """Returns its log."""
    command = [program, "pagerank", transpose, "--output", output / "ranks.f64", "--fmt", "java", *THREADS]
    command += ["--max-iter", iterations, "--threshold", threshold]
    return run_logged(command)


def run_logged(command):
    """Runs one of webgraph-cli's programs, and returns its log."""
    result = subprocess.run(command, env={**os.environ, "RUST_LOG": "info"}, stderr=subprocess.PIPE, text=True)
    sys.stderr.write(result.stderr)
    result.check_returncode()
    return result.stderr


def seconds_between(log, first, last):
    lines = (next(line for line in log.splitlines() if phrase in line) for phrase in [first, last])
    start, end = (datetime.fromisoformat(" ".join(line.split()[:2])) for line in lines)
    return (end - start).total_seconds()


def main(programs, folder, nodes, scratch, output, iterations, threshold):
    programs, transpose, output = Path(programs), Path(scratch) / "transpose", Path(output)
    began = time.monotonic()
    if not transpose.parent.exists():
        transpose.parent.mkdir()
        convert(programs / "webgraph", folder, nodes, transpose)
    converted = time.monotonic()

    output.mkdir()
    log = rank(programs / "webgraph-rank", transpose, output, iterations, threshold)
    done, bound = re.search(r"Completed after (\d+) iteration\(s\), norm delta = (\S+)", log).groups()
    phases = {
        "convert": converted - began,
        # It maps the files, and counts the out-degrees.
        "load": seconds_between(log, "Loading the transpose", "Computing PageRank"),
        "compute": seconds_between(log, "Computing PageRank", "Completed after"),
        "write": seconds_between(log, "Completed after", "The command took"),
    }
    print(json.dumps({**phases, "iterations": int(done), "error_bound": float(bound)}))


if __name__ == "__main__":
    main(*sys.argv[1:])
